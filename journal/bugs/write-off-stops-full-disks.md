# One lost value stopped disks that something else had filled

**Found by** a model tester of disks, in the fix that makes a lost value known across a restart.

**How it showed.** With the volumes filled, one value that two nodes lacked stopped all writes and deletes, with the ballast unused. With an earlier loss, a restart stopped reads too.

**Cause.** A node counted as whole again only once a checkpoint had the value as missing, and a checkpoint needs room.

**Fix.** Up to 4,096 lost values are listed in the log, which has the ballast. The list is a `Values` frame with no values behind it, which earlier releases take for damaged copies. A replay only puts those places
[in doubt](failed-read-forgets-the-place.md), so a list that is out of date does no harm. It is written again with each checkpoint. Of more values it has the first, and is renewed before those can all be gone:
one is enough for a start to know of a loss, and the scrub finds the others.

**What was weighed.** Giving the ballast to a checkpoint helps only an index of under 8 MiB, and each failed try would burn it. Checking every value at a start would take hours on a large store.

**Cost.** Less than before: a write-off no longer writes a checkpoint.

**Tests.** The simulator's `disk_faults::a_lost_value_does_not_stop_disks_that_something_else_has_filled`, and the store's `outages::a_full_disk_is_whole_again_after_an_outage_in_which_all_was_written_off`
and `a_start_knows_of_a_loss_although_the_first_of_many_lost_values_are_deleted`.
