# A plain recovery dropped writes that only a joiner had

**Found by** the simulator's rounds of rollbacks.

**How it showed.** The registry was emptied and every member went back. A node that had joined since, and had saved no view, had the later writes. It answered the fence, and `recover` said "Done" without them.

**Cause.** Only nodes with a slot in the adopted view got the keys to their disks. And a plain recovery waited 3 s for disks, however many answering nodes were still reading theirs.

**Fix.** After the adoption, any node that could join gets its keys, as it would a moment after the recovery. Its chain counts like a joiner's. A plain recovery waits up to 15 s for each disk; a slower node objects afterwards.

**What failed.** The first version resumed from such a node's block and then left it waiting for the join window, which stays shut while no member has the data. Those nodes now get their slots at once.

**Cost.** A node whose disk hangs delays a plain recovery by 15 s, not 3. No format.

**Tests.** `a_joiner_without_a_view_has_its_writes_kept` in the simulator's scripts, which replaces a pinned seed; `a_plain_recovery_waits_a_while_for_a_disk_that_is_being_read` in `registry/tests/rules/branches.rs`.
