# `rollback` trusted dates that `time set` had made wrong

**Found** while fixing [a model tester's find](rollback-trusted-a-lowered-floor.md).

**How it showed.** A key node started while cluster time was set back, and so took its memory of changes for longer than it was. A
rollback to before that start exited with 0, and did not name a secret that had been erased. A bad write made while the time was
back was likewise taken for one from before.

**Cause.** Every judgement goes by dates, and nothing recorded that cluster time had passed the time asked for twice, or never.

**Fix.** From format 4 the registry notes each correction's span in the policy. A node vouches for no timeline from within one,
nor while its time is behind the time asked for, or a minute behind the client's clock. The command then says so, and exits with 3.
A span whose end is still to come is spared, since dates in the future show by themselves. Past 32 spans the oldest are merged.

**Not taken.** Measuring the leap by the node's monotonic clock: a node that starts after the mend, and replays, sees none. The
highest date in each block's header: one time that was far ahead would mask all later corrections.

**Cost.** A rollback to a time within a correction never exits with 0, even if nothing was written then. Below format 4 only the
two checks of the present time hold, and `status` says so.

**Test.** `a_node_vouches_for_no_timeline_from_a_time_that_was_set_back_over` in `crates/front/tests/rules/truth.rs`, and
`no_correction_is_forgotten_and_none_is_noted_before_the_raise` in `crates/registry/tests/rules/time.rs`.

**The first fix doubted too little,** as a model tester showed. With clocks 100 s ahead, a good password got a date that was soon no
longer in the future, and a rollback to a later time undid it with exit 0. The same happened for a time before the correction, since
nothing tells when the clocks had gone wrong. Now every time before a correction is in doubt, and a span is spared only while its end
is over a week away. Sparing none would let one error of years keep every rollback from exiting with 0. It errs only if the cluster
had run for over a week with its time over a week ahead. `dates_are_in_doubt_where_cluster_time_was_set_or_is_behind` shows it.
The same tester's write from a time that had been 80 s behind had that cause too.

**That last gap needed a place in the log.** After a week with the time over a week ahead, or after a small leap and then a large one, a write from before the correction has a
date that is no longer in the future. No date tells it from a later write. The registry now notes the head's height at each correction. A node vouches for no timeline
in which a change up to that height has such a date. For changes that the nodes have forgotten, the command checks that every version dated after the time is among those that they
remember, where it had checked only the newest. It costs 8 bytes for each remembered change. Not taken: dropping the week's rule, after which one error of a month would keep every
rollback from exiting with 0 for a month. `a_change_from_before_a_correction_is_not_taken_for_a_later_one` and `a_version_that_is_dated_after_the_time_must_be_among_the_changes` show it.
