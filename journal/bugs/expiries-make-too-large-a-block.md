# One app's expiries made a block that no link carried

**Found by** a model tester of the store, with a scripted node.

**How it showed.** 2,000 secrets of 1,000 versions that ended together made a block of 76 MB. It reached no peer, and each next sequencer made it again, so all writes stopped for good.

**Cause.** A sweep took 2,000 records whatever their size, and an expiry carries its whole record. An expiry that a write brought on was not counted in its block's size either.

**Fix.** A record counts once more for each 16 revisions, so a sweep adds about 1 MiB. When that runs out, the next sweep begins with the app that missed its turn. Every expiry counts in the block's size.

**Cost.** Long histories expire more slowly, about 300 a second at 1,000 versions. Reads hide them on time all the same.

**Test.** `lifetimes::long_histories_that_expire_together_make_no_large_block`.
