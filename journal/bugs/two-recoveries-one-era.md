# Two recoveries gave out the same versions, or falling ones

**Found by** the project's own records.

**How it showed.** Two `recover --accept-loss` that knew nothing of each other picked one era once in 64 times, and the second picked a lower one half the time. Two plain ones always picked the same.

**Cause.** Chance can part numbers but not order them, and there are only 8,192 eras.

**Fix.** The admin's clock, which is trusted, orders them. An era's versions start at two million for each second of a window of three days. With `--accept-loss` the era is the one among the 64 allowed that matches the window's number, so the
place comes round in 194 days. An audit export takes that skip for no gap. A recovery that old disks bring back goes by the leader's clock, since its order's time has been used.

**What no design removes.** A recovery that hears nothing of earlier ones can't know how many eras they used. Any leap is passed by enough of them. Only a version taken from the clock alone would do, but the era in its top bits must rise at every recovery, also at
ten in a minute, and 8,192 eras can't tell seconds apart for years. `known_issue_a_recovery_that_hears_nothing_of_the_last_two_has_lower_versions` shows it. Versions then fall, but don't repeat.

**Cost.** Format 4. Two such recoveries in one window now share their era's number, though no epoch, term or version. A model tester showed what follows: a node of the first that was silent during the second stops the cluster when it returns, until a third
`--accept-loss`. That used to happen half the time, whenever its era was the higher. A node can follow only a higher era, and no choice among 64 eras orders recoveries both seconds and weeks apart. I kept the fix, since a stop is
better than versions that repeat or fall. `known_issue_a_node_of_an_unheard_loss_stops_the_cluster` shows it.

**Test.** `of_recoveries_that_hear_nothing_of_each_other_the_later_has_the_higher_versions` in `registry/tests/rules/branches.rs`.
