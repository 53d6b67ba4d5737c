# A migration shuts out a replica, by an order that never passed (open)

**Found by** a model, as a tester of upgrades.

**How it shows.** Under 0.3.0, a crash leaves a `registry replace` in the leader's log alone, and `recover --dead` goes on without it. That replica returns for the migration, and refuses the slot's healthy replica. `format raise` then fails.

**Cause.** A replica migrates its whole log into one snapshot, since it can't tell which entries were committed. It pins its fellows by that view, and notes it in its folder, before the cold start has chosen a log.

**Tried, and failed.** Noting a migrated view in the folder only once a group has named it. The tester's script failed as before. By the code, `Fellows` also takes its pins from that view, and passes them on in each hello. A fix must cover both, and still keep out a replica whose replacement did pass.

**Test.** `known_issue_a_replacement_that_never_committed_takes_a_slot_in_a_migrated_log` in `crates/legacy/src/tests.rs` shows the cause, not the outage.
