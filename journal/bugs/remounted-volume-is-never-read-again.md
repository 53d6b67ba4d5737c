# A volume that was mounted again was never read again

**Found by** a model tester of the core.

**How it showed.** The nodes' mounts dropped and came back, with no byte changed. If that was at once, every node refused until its restart. After 2 s, all values were declared lost, and `status` advised deleting them.

**Cause.** The store kept each file's first handle for the life of the process. Every retry went through a handle that could never work again.

**Fix.** The audit opens a file by its name again once a read or a write of it has failed. The new handle is taken if the file has its marker and its length, and is the same file or the old handle is dead.
A file that was taken for lost meanwhile counts as present again, since moving its values would need twice their room.

**What was weighed.** Taking any file of that name would give up a handle that works for an older copy. Going on writing in the reopened file repeats no nonce: only this process has its frames, and writes the same bytes at the same offsets.

**Cost.** None while nothing fails. Healing takes up to a second.

**Test.** The store's `mounts::a_volume_that_is_mounted_again_is_read_and_written_again`.
