# An admin's slow clock could make a recovery needed twice

**Found by** the project's own records.

**How it showed.** A recovery answered for an absent slot, whose disk came from an earlier recovery. The admin's clock was behind that one's. At the next cold start the old disk won, and the key nodes stopped the cluster.

**Cause.** The new group's number came from the admin's clock alone.

**Fix.** It comes from the replica's clock if that is later, by at most a year, so that a host can't use the numbers up.
That let one fast clock number a group so high that its disks outranked every recovery for a year. Now most of the replicas that are known must agree. Below format 4 they don't tell each other their wall clocks, so there it is still one.

**Both clocks can be behind,** as when the earlier admin's was fast. Each branch now notes its group, and a recovery that adopts a view with a higher one forms its group again above that. If no answering node knows of the earlier recovery, nobody has that number, and no design can pass it. Nothing is lost, and one more `recover` mends it: `known_issue_an_absent_slots_disk_outranks_a_recovery_under_slow_clocks_that_never_heard_of_it`.

**Cost.** None.

**Test.** `an_admins_slow_clock_does_not_let_an_absent_slots_disk_win_a_cold_start` in `registry/tests/rules/branches.rs`, and `one_fast_clock_at_a_recovery_does_not_let_its_disk_outrank_the_next`.
