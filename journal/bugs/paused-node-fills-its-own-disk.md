# A node that caught up on a small disk filled it, and never recovered

**Found by** a model tester of the core.

**How it showed.** On volumes of 400 MiB, under 15 MB of overwrites a second, a node was paused for 9 s. In catching up it filled its disk to the last byte. It refused for good, also after the app had deleted everything.

**Cause.** A copy stopped asking for values only once room *was* short, with up to 96 MiB on its way. And a file is removed only when the frames that emptied it are durable, which on a full disk they never are.

**Fix.** The answers that are out count against the room. The case still failed in four runs of six, and a trace of the node's jobs showed that new blocks were not the cause. Its own upkeep was:
- The state from before the copy stayed linked in `set-aside/` until a moment at which *all* of the log was durable, which under load never came. So compaction moved values, and removing their files gave no room back.
  It now goes once the first whole state is durable, and the disk is measured again after each removal.
- Compaction and the search for values went on, round after round, while the files that they had emptied waited for one sync, and a round's size left out what was not yet written. Near the end of its room, upkeep now waits for those files.

Eight runs of eight then healed. Making new blocks wait for upkeep as well changed nothing, with or without the rest, and was left out.

**What is left.** If no peer answers for as long as new blocks take to fill the reserve, nothing says what is garbage, and the node stays down until it is restarted.

**An earlier fix was undone, since it lost values twice.** A copy that had filled its disk went on with its upkeep in memory, and removed files without waiting for the log, on the ground that a peer has what a crash would cost.
- At first it took a store that opened with missing values for a copy. In the simulator's disk storms all reads failed and then all disks filled: each node found its values again, in memory, removed their files, and crashed.
  `values_that_are_found_again_on_a_full_disk_keep_their_files` shows that.
- Then only a process that had jumped could. A model tester brought back a lost value's last holder, far behind, on a full volume. Its peers had the records, and not that value. It moved the value to memory, removed the file, and was killed.

No answer of a peer proves that it has a value, so no file with a value in use may go before its copy is durable. Removing early only the files that have none would not end what is left either:
a node whose syncs fail takes no blocks, so it can use no answer from a later height, and learns of no garbage.

**What was weighed.** Refusing blocks while room is short would deadlock: a copy's answers wait for the blocks before them.

**Cost.** Near the end of its room, a copy has fewer answers on their way.

**Tests.** `aside::the_state_before_a_copy_goes_once_the_new_one_is_durable_although_blocks_keep_coming`, and the store's `space::upkeep_takes_no_more_room_than_slow_syncs_give_back`,
`space::a_copy_asks_for_no_more_at_once_than_its_disk_has_room_for` and `known_issue_a_copy_that_has_filled_its_disk_makes_no_room`.
