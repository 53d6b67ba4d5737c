# A checkpoint that could not fit was drafted every second

**Found by** a model, as a tester of disks, by reading. It was then shown on the store alone.

**How it showed.** With less free room than its index takes, a store began a checkpoint all the same. On a real disk each draft takes all that is free until it fails, so the log must turn to the ballast.

**Cause.** Compaction looked at the room, and checkpoints did not.

**Fix.** A draft begins only if the index's leaves fit.

**Cost.** None. A checkpoint is an eighth larger than its leaves, so one that misses by less is still tried.

**Test.** `no_checkpoint_is_drafted_until_the_index_fits` in `crates/store/tests/store/space.rs`.
