# A full key stayed overdue after the advised write

**Found by** a model, as a tester.

**How it showed.** A key had 1,000 versions, its oldest were retired, the least wait had passed and the app had written. The schedule still did not rotate it.

**Cause.** It may drop a version only by a writer's clock. It took that from a mark for idempotency keys, which moves in steps of 15 minutes.

**Fix.** The sequencer keeps the last time that each app has told.

**Cost.** A few bytes for each app. A failover still forgets it until the app's next write.

**Test.** `the_schedule_goes_by_a_writers_latest_time` in `node/tests/rules/lifetimes/safeguards.rs`.
