# A node applied its old copy of blocks that had been proposed again

**Found by** ordinary seed 5013917 at fe79e5bd. [The fix for stored writes](a-cold-start-dropped-a-stored-write.md) had caused it.

**How it showed.** Two nodes applied different blocks at one height. They had the same writes.

**Cause.** A node whose peers are silent may take a stored block for anchored, if the registry's idle header has the same version and digest. That used to name one block. Since a cold start proposes stored writes again, it can name several.

**Fix.** From format 6 the stored block must also be of that header's term, which has one chain.

**Cost.** A survivor that never heard of its last write's anchor now waits for a peer, or for `recover`, if the term has changed since.

**Test.** `a_stored_write_is_not_taken_for_anchored_by_a_later_terms_block_of_the_same_state`.
