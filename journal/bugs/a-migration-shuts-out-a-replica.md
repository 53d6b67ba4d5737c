# A migration shuts out a replica, by an order that never passed

**Found by** a model, as a tester of upgrades.

**How it shows.** Under 0.3.0, a crash leaves a `registry replace` in the leader's log alone, and `recover --dead` goes on without it. That replica returns for the migration, and refuses the slot's healthy replica. `format raise` then fails.

**Cause.** A replica migrates its whole log into one snapshot, since it can't tell which entries were committed. It pins its fellows by that view, and notes it in its folder, before the cold start has chosen a log.

**Tried, and failed.** Noting a migrated view in the folder only once a group has named it. The tester's script failed as before. By the code, `Fellows` also takes its pins from that view, and passes them on in each hello. A fix must cover both, and still keep out a replica whose replacement did pass.

**A first fix was undone.** It pinned the fellows by the last state that was known to be committed. In 7 runs of 24, `a_replica_that_was_replaced_before_the_migration_is_no_replica_after_it` then refused the rightful successor for good.
A follower that stops just after a replacement has it in its log, but does not know it to be committed. Its disk looks like that of a replacement that never passed.

**Fix.** Until a group has taken up a migrated log, its replica notes nothing in its folder, and hears both platforms. Its greetings have the same pins as before, so a successor with an empty disk still learns its own.

**What that left.** A replica that restarts between its migration and the cold start has lost its committed state, and refuses the healthy replica as before. Its folder is unharmed, so an empty `data` should end that. This was not run.
Yielding to any fellow's pins would close the gap, but one old disk could then bring a long-replaced replica into the cold start.

**Cost.** A replica whose replacement had just passed can take part in that one cold start, as it could under 0.3.0.

**Test.** `a_migrated_replica_hears_both_sides_of_a_replacement_unless_that_was_committed` in `crates/server/src/replica/held/tests.rs`.

**The rest, after a restart.** The migrated log no longer says what was committed, so the replica's next process heard only the tail's platform. The replica now saves the committed platforms with the order, in `migration-….pem`, before it stores that log.
The host can edit that file, but it counts only while the log is just migrated, and a host that has such a log could as well show an older one. A field in the snapshot was the other option. It was dropped, since logs of one rank must migrate to the same bytes.
Logs at format 4 or 5 [keep their tails](../serving-only-formats-6-and-7.md), so they never had this. `a_restart_within_the_migration_changes_none_of_that` is the test.
