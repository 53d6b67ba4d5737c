# An ack outlived its block

**Found by** disaster seed 23002238, one of 6,000, on 915d7564.

**How it showed.** A recovery went back from block 903 to 108. A joiner copied the shorter history and stored every later block, but was never made a member.

**Cause.** A sync had begun at block 903, and ended after the copy. The node then acknowledged 903 in the new term. Its relay keeps each seat's highest ack, so it dropped all the true ones, and would have until the log was that long again. I first looked in the copy, which had hung before. The relay's messages showed the missing seat.

A tail that a new term drops during a sync did the same, for as many blocks as it had.

**Fix.** A sync leads to no ack if its block is neither applied nor still pending.

**Cost.** None: the next sync covers the new tip. The seed was dealt anew by other changes, so it was not replayed with the fix.

**Test.** `a_block_that_is_given_up_during_its_sync_is_not_acknowledged`.
