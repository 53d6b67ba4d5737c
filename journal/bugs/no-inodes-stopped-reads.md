# A disk without inodes stopped reads, with no warning

**Found by** a model tester, who filled the nodes' disks with empty files.

**How it showed.** Writes were admitted until the log needed a new file. Then all three nodes refused reads, and `status` said to free space on disks that were 85% free.

**Cause.** Both the measure of room and the ballast knew only blocks.

**Fix.** The node holds 32 empty files, and removes one when the store can't make a file. Each second it makes them again. If it can't, or fewer than 32 other inodes are free, the disk has no free bytes.
All else follows from the rules for a full disk: writes are refused, `status` and the alert warn, and compaction keeps the log within the ballast, which also bounds its files. The log names the cause, and `status` points to `df -i`.

| Option | |
|---|---|
| Only count inodes | Writes stop in time, but deletes and restarts need new files too |
| Trust the count of free inodes | Some file systems give 0 because they don't count, and all writes would be refused there. So 0 is tried with a real file. A user's quota shows in no count at all, and is noticed when a spare can't be made again |
| Rename a spare, instead of removing it | Nothing could take the inode in between. But a file that is not new may be a planted link, and a filler gets the inodes that compaction frees anyway |

**Left.** The audit trail and the registry's replicas have no spare files, as they have no ballast.

**Test.** `disks_without_inodes_are_warned_of_and_reads_and_deletes_go_on_even_after_a_restart`.
