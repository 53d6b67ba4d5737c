# A replica's slow clock was never outvoted

**Found by** a model tester of the core, on real processes.

**How it showed.** One replica's wall clock was an hour behind, and `status` said SAFE. When another replica went down, cluster time ran 1% slow. After two minutes it was in doubt, and every write without `Date` got 503.

**Cause.** Only votes were compared, and a vote is never below cluster time. So a slow clock's vote always agreed, while it drifted down by 1% and, as the lower of two, set the pace.

**Fix.** The replicas' wall clocks, which they tell each other from format 4, are compared by the same rule as their votes. A clock that is outvoted in either is left out of every count, and no longer only once the gap is wide:
that would have let the time lag by the whole allowance, again and again.

**Cost.** None.

**Test.** Registry: `time::a_clock_that_is_behind_is_named_and_sets_no_pace_when_another_replica_stops`.
