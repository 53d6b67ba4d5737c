# One file that could not be synced kept a node down

**Found by** a model, as a tester of the disks.

**How it showed.** One old segment failed both reads and syncs. The node never started, beside two whole peers.

**Cause.** An open syncs each file, and any error of that failed it, whatever it had been told to tolerate.

**Fix.** Where it would go on without unreadable data, it also goes on without one such file. It uses nothing of it, since that may be only in the cache, and never removes it. It is set aside once the node is whole.

**Not chosen.** Any number of files. Storage that fails every sync for a few seconds would then cost a whole copy, and twice the room.

**Cost.** Two such files still keep a node down.

**Test.** `one_file_that_cannot_be_synced_is_kept_and_mended_from_a_peer` in `crates/store/tests/store/outages.rs`.
