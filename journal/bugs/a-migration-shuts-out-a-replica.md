# A migration shuts out a replica, by an order that never passed

**Found by** a model, as a tester of upgrades.

**How it shows.** Under 0.3.0, a crash leaves a `registry replace` in the leader's log alone, and `recover --dead` goes on without it. That replica returns for the migration, and refuses the slot's healthy replica. `format raise` then fails.

**Cause.** A replica migrates its whole log into one snapshot, since it can't tell which entries were committed. It pins its fellows by that view, and notes it in its folder, before the cold start has chosen a log.

**Tried, and failed.** Noting a migrated view in the folder only once a group has named it. The tester's script failed as before. By the code, `Fellows` also takes its pins from that view, and passes them on in each hello. A fix must cover both, and still keep out a replica whose replacement did pass.

**Fix.** Until a group has taken up a migrated log, its replica notes nothing in its folder, and pins its fellows by the last state that it knew to be committed, as after any restart. If it restarts in between, that state is gone. It then yields to any fellow's pins.

**What is left.** If every replica restarts in between, none has better pins to give, and that one refuses the healthy replica as before. Its folder is unharmed now, so an empty `data` should end that. This was not run.

**Cost.** None.

**Test.** `a_migrated_replica_pins_a_replacement_only_if_it_was_committed_and_notes_nothing` in `crates/legacy/src/tests.rs`.

**Undone, so this bug is open again.** With the fix, `a_replica_that_was_replaced_before_the_migration_is_no_replica_after_it` failed in one of four whole runs: the rightful successor was refused for good, as "pinned to another platform".
The likely cause: a follower that stops just after a replacement has it in its log, but does not know it to be committed. Its disk then looks like that of a replacement that never passed. A fix must admit both platforms until the cold start has chosen a log.
