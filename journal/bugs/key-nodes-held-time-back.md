# Key nodes' clocks, or one replica's, held time back

**Found by** model testers of the core and of the project's own admissions.

**How it showed.** Two key nodes of three that came back from an outage with slow clocks kept expired secrets and certificates alive for as long
as the outage had lasted. Two that were cut off from the registry, or whose clocks were before 1970, stopped time while the cluster served. When
held-back time caught up, a secret with 60 s to live was gone in 3. One slow replica did the same while another was down.

**Cause.** Without clocks from a majority of members the leader counted no time at all, so every outage of key nodes became a leap that they could
veto. With one replica silent, the lower of two votes was taken for the median. And a lifetime counted only from cluster time. The simulator's
oracle had been loosened to excuse both.

**Fix.** Time follows the replicas whatever members say or fail to say. Members can only dispute a leap of 8 s or more in the replicas' own
votes. That dispute, or votes that differ while one is missing, make the present [a span](stale-time-passed-for-the-present.md). A lifetime counts from
its writer's clock if that is later. The oracle's two excuses now hold only below format 4, for a write that tells no time. One that does may never end early, whatever hosts do.

**Rejected.** Dropping the members' veto would be simplest, but replicas that boot with wrong clocks would then hide every secret with a lifetime.
Letting members break a tie between two replicas would let their hosts push time ahead.

**Cost.** While the doubt lasts, what ends within it gets 503, and so do writes without `Date`. A writer whose clock is ahead gets a longer lifetime.
The span needs format 4.

**Tests.** Registry: `time::time_goes_on_whatever_the_members_say_or_fail_to_say`, `a_leap_that_the_members_dispute_leaves_the_time_in_doubt`,
`one_wrong_clock_leaves_the_time_in_doubt_only_until_two_others_have_outvoted_it`. Node:
`lifetimes::what_ends_while_the_time_is_in_doubt_is_neither_served_nor_called_ended`, `a_lifetime_that_began_while_time_was_held_back_lasts_by_its_writers_clock`.
