# Disks that something else had filled took no delete

**Found in** the project's own [records](../full-disks.md), by a model tester.

**How it showed.** Once something else filled most key nodes' disks, no block could be stored. So every write failed, even the delete of a leaked secret, and those nodes refused reads.

**Cause.** The store kept room back from its own writes, but only by counting.

**Fix.** `data/ballast` holds 8 MiB, or a 64th of a small disk. When a write to the log fails for lack of room, the file shrinks by what that write needs, and the write is repeated at once. The disk still
reports no room, so puts are refused as on any full disk. Compaction waits meanwhile, since it would use the ballast up. The file is filled again once there is room.

**What was weighed.** Removing the whole file at the first failure is the usual way, but what fills a disk is often still writing, and would take it all. Reserving room past the end of the
active segment can't be stolen at all, but is lost at each restart and each new segment.

The first form made the file anew after a restart, to write through no planted link. On real disks with a busy filler, that moment cost all of it. A mark at its start now tells it from any other file.

**What is left.** An idle cluster logs about 2 KB a second, so the ballast lasts about an hour. Beside 20 refused puts a second, a tester saw it last 15 minutes. A file system without `fallocate` has none. Replicas have none either: give them a volume of their own.

**Cost.** 8 MiB on each key node.

**Tests.** The store's `space::a_disk_that_something_else_has_filled_takes_deletes_and_offers_no_room`, and the simulator's `disk_faults::disks_that_something_else_has_filled_take_deletes`.
