# With a million revoked clients, writes stalled at every snapshot

**Found by** a model tester, from the project's own records.

**How it showed.** With a million revoked clients and 1,000 writes a second, all writes stood still for 0.2 to 0.5 s, about every 25 s.

**Cause.** A replica acknowledges nothing while it replaces its log by a snapshot, here of 16 MB. One slow replica costs nothing. But all append the same bytes, so all reached the limit at the same entry.

**Fix.** Each replica waits for up to one more snapshot's worth of entries, drawn anew for each snapshot. A fixed offset for each slot would not last, since a restart begins the count again.

On real processes, with a million revoked clients and two writers for 200 s, the three replicas had written their snapshots within 0.25 s of each other, both times, and writes stood still for 190 and 234 ms. Now they were over a second apart, and the longest gap beside any was 44 ms. That is one run each, on a busy machine.

**What is left.** Two replicas can still meet by chance. The leader also encodes and seals its snapshot on the protocol's thread.

**Cost.** A large log is up to one snapshot longer, on the disk and in a cold start. No new format.

**Test.** `slots_that_append_the_same_seldom_write_a_large_snapshot_at_once` in `consensus/src/disk.rs`.
