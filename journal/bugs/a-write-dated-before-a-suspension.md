# A write was dated before its sequencer's machine slept

**Found by** a model tester of the core, who read the fix for [suspended replicas](suspended-replicas-left-time-behind.md) and tried the same on key nodes.

**How it showed.** After a sleep of 5 s, a write was dated 4 s before it was sent. A `rollback` to a second before that write exited with 0, and left it in place.

**Cause.** A sequencer dates a write by the registry's last word, plus what its monotonic clock has counted since. That clock stops in a suspension, and the registry admits a date that is up to 8 s old.

**Fix.** The node's driver reports sleeps as the replica's does, and the reckoning counts them, also for a confirm that was on its way. After a long one, writes wait for the next confirm, as after a pause.

**What was weighed.** Running all of a server's timers on `CLOCK_BOOTTIME` is less code. But the lab freezes and slows only the monotonic clock, so its tests of hostile clocks would then have tested nothing.

**Cost.** Two more readings of a clock for each batch of a node's events. Not measured.

**Tests.** Node: `lifetimes::a_write_is_not_dated_before_a_suspension`, and `word_of_the_time_that_was_asked_for_before_a_suspension_is_that_much_older`.
