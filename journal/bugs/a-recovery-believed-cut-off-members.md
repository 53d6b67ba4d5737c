# A recovery believed a majority that had been cut off

**Found by** the simulator, and kept as a known issue.

**How it showed.** Six of nine were cut off and dropped, and ran on. The other three took a write and died, and the replicas were emptied. A plain `recover`, whose signers knew of no drop, went on from the six and showed no loss.

**Cause.** A recovery shared the cold start's exception for a majority that has run on. That exists so that restarts of replicas need no admin, and rests on the registry's list of members being the last one.

**Fix.** A recovery makes no such exception once it sees that the registry has lost state: it is empty, a node has objected, or a node shows a later view or block.

**What stays.** If nothing shows that, the servers see a plain restart. That [stays open](what-no-roll-call-reaches.md).

**Cost.** After a rollback of the registry, `recover` beside a dead member always needs `--accept-loss`, or the standing excuse. One older test of just that now signs the excuse.

**Test.** `nor_from_one_that_was_cut_off_and_has_run_on` in the simulator's `dropping.rs`.
