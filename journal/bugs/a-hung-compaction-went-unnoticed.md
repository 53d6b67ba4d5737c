# A read that hung in a compaction or a repair went unnoticed

**Found by** a model, as a tester of disks, by reading. It was then shown on the store alone.

**How it showed.** A node refuses once one of its own reads has hung for 15 s. If the first to hang was a compaction's, a retry's or a search's, the store never said so.

**Cause.** Only the audit and the scrub were timed. One job runs at a time, so those never got their turn.

**Fix.** Every job that only reads is timed.

**Cost.** A search that needs 15 s for one stretch without a sound frame counts as hung meanwhile.

**Test.** `a_read_that_hangs_is_noticed_in_every_job_that_only_reads` in `crates/store/tests/store/outages.rs`.
