# A replica with a disk from an abandoned recovery never voted again

**Found by** the simulator's generator of rollbacks.

**How it showed.** After a recovery, every disk went back to before it, and the cluster served on. One replica then got its disk from after the recovery. `status` said for ever that it "does not vote yet: wait", and the registry had no replica to spare.

**Cause.** A recovery forms a group with a very high number. A process would not learn in a group below that of its stored log, since a log's rank never falls, and a healthy group does not start cold. So neither side moved.
At the next power loss that log would have outranked the true one, and taken the registry back to the abandoned history.

The same process also took the running group's confirms for its own, because its position was "later" than theirs. Only format 4's wait for a branch kept it from answering nodes by the abandoned view, and not if that view was in mid-recovery.

**Fix.** A leader takes such a process in while its own history is borne out: the registry is open, past its probation, and anchoring. The process gives up its log when that leader first addresses it, keeps its promise, and learns like any other.
Until then it counts no witness from a group below its own state's.

This never happens while only a minority of slots goes back. The leader addresses a learner only once it has committed that identity, the identity is younger than the stored log, and no group commits after a later one has formed.

**What was not chosen.** A cold start would pick the abandoned log, and so let one host stop the cluster. Giving up the log without the key nodes' word would destroy the newest disks of an operator who puts them back, one at a time, after a mistaken restore.

**Cost.** No new format. The abandoned log is overwritten, as one from any earlier group always was.

**Test.** `a_later_groups_log…` and `a_disk_from_an_abandoned_group…` in `consensus/src/tests/rules.rs`, and `a_replica_with_a_disk_from_an_abandoned_recovery…` in the simulator's `rollbacks/scripts.rs`.
