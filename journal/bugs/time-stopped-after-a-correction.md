# Cluster time stopped for good after `time set`

**Found by** a model tester of recovery.

**How it showed.** An admin set the time back 20 s while most key nodes were down. When they returned 15 s later, time never moved again.

**Cause.** Until its first move after a correction, the state refuses any time over 10 s ahead, as a vote of the wrong clocks. Nothing was counted
without the members, so the first count was already past that bar, and so was every later one.

**Fix.** Time no longer waits for members. And 2.4 s after a correction, when the old votes have lapsed, the leader moves time up to the bar, which
lifts it. That needs no new command. A replica also no longer applies to its own clock a correction that it merely replays at boot, which
could have left it behind by a whole outage.

**Cost.** None.

**Test.** Registry: `time::time_moves_again_when_its_first_count_is_long_after_a_correction`.
