# A node that caught up on a small disk filled it, and never recovered

**Found by** a model tester of the core.

**How it showed.** On volumes of 400 MiB, under 15 MB of overwrites a second, a node was paused for 9 s. In catching up it filled its disk to the last byte. It refused for good, also after the app had deleted everything.

**Cause.** A copy stopped asking for values only once room *was* short, with up to 96 MiB on its way. And a file is removed only when the frames that emptied it are durable, which on a full disk they never are.

**Fix.** The answers that are out now count against the room. If a copy fills the disk anyway, as new blocks can, its upkeep goes on in memory and removes files without waiting for the log.
That holds only from the jump until the copied state is first durable, and only once a peer has answered. Such a node vouches for no state, and a crash costs it only what it fetches again.

**What was weighed.** Refusing blocks while room is short would deadlock: a copy's answers wait for the blocks before them. Removing early on *any* full disk would let one filler on a majority, and then a crash,
lose saved values: `a_full_disk_after_a_copy_gives_up_nothing_that_was_durable`.

**The first fix lost values.** It took a store that opened with missing values for a copy that goes on. The simulator's disk storms (seed 5340) had all reads fail, and then all disks full: each node found its values
again, in memory, removed their files, and crashed. Now only the process that jumped may remove early, so its source never does. A node that restarts in a copy on a disk with no room at all may need its disk emptied.
`values_that_are_found_again_on_a_full_disk_keep_their_files` shows the loss.

**Cost.** Near the end of its room, a copy has fewer answers on their way.

**Tests.** The store's `space::a_copy_asks_for_no_more_at_once_than_its_disk_has_room_for` and `a_copy_that_has_filled_its_disk_makes_room`.
