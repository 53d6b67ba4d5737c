# A ballast with holes was trusted

**Found by** a model tester, who moved the nodes' folders as `rsync -aS` does.

**How it showed.** The ballast is all zeros, so the copy held 8 KiB of its 18 MiB. When the disks then filled, a delete failed within six, and two of three nodes refused reads.

**Cause.** The node went by the files' lengths, and reserved room only for a file that had to grow.

**Fix.** A file counts for its blocks, up to its length. So the usual refill finds the ballast short within a second, and reserves it. If `fallocate` succeeds and gives no blocks, as some file systems' does, that is an error, the node counts no ballast, and it logs that once.

**Not done.** Writing random bytes would defeat such a copy, and compression too, but costs a write of the whole ballast at each refill on a full disk. `status` does not name a node without ballast, since that takes a new field in its report.
Blocks that a snapshot shares look like any others, so the manual names that limit.

**Test.** `a_ballast_with_holes_counts_for_what_it_holds_and_is_reserved_again`.
