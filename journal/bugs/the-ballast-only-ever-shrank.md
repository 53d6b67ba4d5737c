# On a filled disk the ballast only ever shrank

**Found by** models, as testers of the core.

**How it showed.** Something else had filled the disks. After 18,000 deletes among 100,000 secrets, reads stopped. A backlog of expiries took 4 KiB a second, and even an idle cluster lasted only an hour. A damaged disk had no room to repair itself.

**Cause.** The log's garbage goes only after a checkpoint, and scattered garbage only after most of a segment has moved. Room for both was kept back only by counting, so the filler took it.

**Fix.** That room is now held too, in `ballast-spare`, and the store counts it as free. Checkpoints, compaction and copies draw on it, and the job that removes a file takes its room back at once. A checkpoint comes while it still fits, and a segment is emptied once an eighth of it is garbage.

**What failed.**
- Each loan had two spare sectors, which a busy filler took. Small syncs so lost more than they wrote. A loan is now exact, and grows only if the write fails again.
- Tightening the one allowance for garbage made segments tiny. Each file counts as some garbage, so compaction rewrote the whole store without end. Only the replayed log's allowance is tight now.
- A checkpoint logs the values that are in doubt, and that alone called for the next one.
- Taking all the room back in one call got nothing if the filler had taken any. It now grows by 1 MiB at a time.

**What is left.** A filler can take freed room in the moment before the ballast does. On real processes, with 13,000 of 40,000 secrets deleted, one that came every 200 ms left the core whole. One that came every 10 ms took most of one node's.
Renaming a dead file to be the ballast would end that. But backups and `set-aside/` may still read it, and it would keep deleted values on the disk.

**Cost.** A node's folder is larger by about a checkpoint and a segment. Its capacity is the same. Release 0.5.0 does not use that file after a rollback.

**Tests.** In the store, `scattered_deletes_give_room_back_on_a_filled_disk`, `blocks_that_free_nothing_never_use_up_a_filled_disks_ballast` and `a_widely_damaged_disk_is_mended_although_something_else_has_filled_it`.
