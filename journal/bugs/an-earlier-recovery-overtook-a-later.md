# An earlier `recover` took the place of a later one

**Found by** the simulator's rounds of rollbacks, in seeds 32187 and 33825.

**How it showed.** A replica was silent, and the admins ordered a recovery twice, at two replicas. When it returned, the earlier order was committed last. The later command was never shown the loss, and waited. By the same steps, an `--accept-loss` could outlast the plain `recover` that was meant to replace it.

**Cause.** Each replica holds its order until a new group has formed, and whichever the leader got last counted.

**Fix.** From format 4 an order is refused if the recovery under way has a later clock, and was not yet in the status that the order was made from. Clocks alone would let one admin's fast clock lock the others out.

A model tester found two gaps on real processes, and seed 41071 the second too. The earlier order ran once the later had *ended*. And an upgraded cluster's empty registry has its first format, where the guard did not hold, so an acknowledged write was lost.
An ended recovery now counts by its branch. Below format 4 the log must stay as older replicas apply it, so the leader proposes such orders one at a time, and leaves out an earlier one.

A third tester showed that the fix itself could lose a write: an admin whose clock was a minute fast abandoned `--accept-loss`, and the plain order that followed passed for the earlier. A plain order now always takes over from a recovery under way.
So the seeds' own case is back: a late plain order can replace an `--accept-loss`, which then has to be given again. That only waits, and the simulator's admin does so.

Clocks still decided, so a wrong one let an abandoned `--accept-loss` through. The tester showed that with one replica five minutes slow: the order ran after the later had ended, and stopped service for 5 to 7 s.

**The rule that replaced them.** An `--accept-loss` lapses once any recovery begins that its signers had not seen, whichever was drafted first. No clock is asked. At format 4 the log still applies the old test, and the leader the new one.

**Cost.** Of two admins who accept a loss at once, the second must run it again. So must one whose status came from a replica that had missed a recovery, unless the logbook knows of it.

**Test.** `an_earlier_recovery_does_not_take_the_place_of_a_later_one` and the four after it, in `registry/tests/rules/recovery.rs`.
