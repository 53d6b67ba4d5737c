# One altered byte in a replica's log kept it down

**Found by** a model tester of the core, by reading.

**How it showed.** If damage hit the format's number in the log's header, the replica took the log for a newer release's, and exited until someone emptied its folder.

**Cause.** That byte is not sealed, and any unknown number was believed.

**Fix.** A log whose records open, and whose state has a known format, is read whatever that byte says.

**What is left.** The one number above the newest is still believed. The header rises before the snapshot does, so the records can't rule out that the next release wrote them, and running on those would be worse.

**Cost.** None.

**Test.** `damage_leaves_a_prefix_and_other_keys_open_nothing`.
