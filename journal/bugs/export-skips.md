# The audit export skipped records, and exited with 0

**Found by** model testers of the operator's tools, of backups, and of what the code assumes of its sources.

**How it showed.** After a pause longer than `--since`, the manual's job moved its cursor past records that it never printed. It
did the same when its output's sync failed. One host's planted file of 1 TiB stopped every node's export. A torn line swallowed
the next run's first record. A slow disk was reported as a trail that was cut off.

**Cause.** `--since` filtered every run. The sync's error was dropped, for the sake of pipes. A failure to keep one node's files
ended the run. A node reports a head before its disk has the batch, and the export took the files to be ahead.

**Fix.** `--since` counts only in a cursor's first run. Only "can't be synced" is passed over. A node that sends more than 1.25
GiB, or whose files can't be kept, gives no trail, and the others go on. A file that ends in mid-line first gets a line feed. A
member's missing end is fetched again for up to 10 s before it is a gap.

**Not taken.** Keeping the first run's time in the cursor. The earlier release refuses a cursor with a new field.

**Cost.** A run that finds a new cut takes 10 s longer. A first run that is killed, or misses a node, prints that part's older
records later.

**Test.** `an_export_skips_nothing_after_a_pause_a_torn_line_or_a_planted_file` in `crates/kedge/tests/jobs.rs`. The failed sync
and the slow disk were shown with `strace`, and have no test in the project.
