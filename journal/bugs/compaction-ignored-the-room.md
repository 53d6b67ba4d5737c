# Compaction filled short disks, and freed nothing on full ones

**Found by** a model, as a tester of the disks.

**How it showed.** With 4 MiB left on each volume, an idle cluster's own compaction filled them, and reads stopped for good. With nothing left, deleting 99% of the data freed nothing.

**Cause.** Compaction never asked whether the values fit. A round took one segment whatever it held, and read 32 MiB ahead of the syncs, which no ballast could cover. Blocks wait behind moved values in the same log. Its only guard was to stop altogether once the ballast was in use, even if moving 160 KB would free 16 MiB.

**Fix.** A segment is taken on only if its live values fit in the free room, and that is checked again before each step. One that is three quarters garbage may also borrow from the ballast, whose last quarter is never lent. On a short disk a step is 512 KiB and waits for the last one's sync, so that the ballast covers it if the room vanishes meanwhile.

**Not chosen.** A file of their own for moved values, which could be given up. A restart would have to find it, which changes the store's format.

**Cost.** On a short disk, compaction moves 512 KiB for each sync. If something else takes all that is freed, loans can use up three quarters of the ballast. Garbage since the last checkpoint still waits for room to write the next, and the repair of a lost segment still moves its values whatever that takes.

**Test.** In `crates/store/tests/store/space.rs`: `compaction_begins_no_segment_whose_values_do_not_fit`, `a_compaction_whose_room_is_taken_leaves_the_ballast_to_deletes` and `deletes_give_room_back_on_a_disk_that_something_else_keeps_full`.
