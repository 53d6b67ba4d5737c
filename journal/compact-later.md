# Compact later while the disk has room

**The problem.** Short benchmarks never reach compaction. Once histories are full, a 1 KB write cost the disk 5.7 KB, against 1.5 in a new store. Compaction began when garbage was a quarter of the data, so under even overwrites it emptied segments that were still mostly in use.

One node, 40,000 secrets with ten versions each, 480,000 random overwrites after 1.2 million earlier writes. Three runs of each, by the kernel's count of the process's written bytes.

| Rule | Bytes for a write | Files, MB |
|---|---|---|
| A quarter (0.4.0) | 5,715 to 5,768 | 540 to 591 |
| A quarter, but only segments that are two thirds empty, until garbage equals data. It is the commit "Try compacting only sparse segments while the disk has room" | 3,173 to 3,263 | 674 to 697 |
| **When garbage equals data** | 2,357 to 2,397 | 829 to 855 |

**A wrong guess.** The second rule was meant to keep the old bound on files for skewed writes, at no cost. It did not keep it (1.73 times the values, against 1.5), and it moved 3.7 times as much there as the third.
Probably that is because moved values land among new writes, which soon die, and are then moved again.

**Price.** On a roomy disk the files are half as large again, and overwritten values stay longer, though never past the weekly turnover. The disk's own allowance is unchanged, so the capacity is too: once the data take about 40% of the disk, it compacts as before, and gains nothing.

**Tests.** `overwrites_leave_bounded_garbage` keeps its old bound on a small disk, and has a wider one on a large disk. The snapshot's test needs compaction to run, so it now has a small disk.

**A bug that it showed.** Between two reports, a sequencer counts its own written bytes against the other disks' room. That included its own compaction, which now ran just after the deletes in `when_most_disks_are_short…`, so the next write was refused. Moved values no longer count.
