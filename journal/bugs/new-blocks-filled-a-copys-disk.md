# New blocks filled the disk of a node whose copy got no answer

**Found by** a model, as a tester. It is what [an earlier fix](paused-node-fills-its-own-disk.md) left.

**How it showed.** The node stayed down until its disk was emptied.

**Cause.** A node that has jumped removes no file until a peer answers, but it stored every new block meanwhile. On a full disk it could then free nothing.

**Fix.** It takes no block while only the room for a checkpoint and a segment is left, unless it has compared all its records and has no garbage to free. That was once thought to deadlock, since answers wait for their blocks.
They need not: records from ahead are hidden by the digest until those blocks write them again. So it takes them in, learns what is garbage, frees that, and goes on. No file goes before its copy is durable, which is where two earlier fixes lost values.

**What failed.** At first the rule ended with the last record. The backlog of blocks then came faster than upkeep, so it now lasts until the node has caught up.

**Cost.** Such a node acknowledges nothing meanwhile.

**Test.** The store's `new_blocks_leave_a_copy_the_room_to_end_however_long_no_peer_answers`.
