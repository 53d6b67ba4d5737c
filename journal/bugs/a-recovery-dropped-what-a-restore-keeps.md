# A recovery dropped endings that a restore keeps

**Found by** a model that gave each kind of order on one timeline, and recovered to the other. The first case had been a guess from reading.

**How it showed.** Two orders that had said "Done" were undone by `recover --keep`, which listed neither as dropped. One removed a delegate for the second time. The other revoked an intermediate CA that only that timeline had listed, so its clients came in by the root.

**Cause.** A restore and a recovery each merge another policy's endings, and only the restore had learnt of these two. A key looks the same after each removal, but for format 8's date. And a CA's standing bars nobody without its listing.

**Fix.** The recovery calls the restore's own function for each key with a later date. That also carries a removal with `--keep-clients`, and that of a delegate who certifies nothing. It lists each CA whose revocation it takes.

A second model found that a later removal with `--keep-clients` on the kept timeline still hid a cut-off on the other, since its date was the later. Between rival timelines the earlier end now wins, unless the key has its duties back. By its lead, an auditor's second dismissal now also brings new keys.

I did not join the two merges. A restore may take the other policy for a later one, and a recovery must let the later word win on each subject.

**Cost.** Both need format 8, since replicas apply the merge from their log. A delegate that the other timeline removed and added again keeps its clients, but must be added again.

**Test.** `another_historys_endings_are_kept_whatever_this_one_knows_of_their_subjects`.
