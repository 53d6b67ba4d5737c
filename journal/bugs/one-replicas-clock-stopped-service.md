# The first rule for doubt let one replica's clock stop service

**Found by** a model tester who attacked [that fix](stale-time-passed-for-the-present.md) on real processes. Release 0.3.0 had none of these.

| How it showed | Cause | Fix | Test, in the registry's `time` |
|---|---|---|---|
| Replicas that booted 2 h ahead took time with them, against the members' clocks | A booting replica counted on a state that knew of no members, and later paced on from that count. Anchors replayed from its log also passed for a serving cluster | Such a count is not remembered, and only a member's live report shows service | `the_members_stop_a_leap_even_if_they_come_back_late` |
| A follower whose clocks swung each millisecond made most writes time out | Each swing made the others forget their votes | One process may do that once in 30 s | `a_follower_whose_clocks_swing_holds_up_no_other_replica` |
| With one clock 400 days ahead `status` said SAFE, and a planned stop of another replica refused every request | Two votes that disagree made a span, although three had just shown which was wrong | Each replica remembers a clock that a majority has outvoted for 2.4 s, and leaves it out of a span. `status` names it | `a_clock_that_has_been_outvoted_is_named_and_costs_nothing_when_another_replica_stops` |
| In doubt, a write to a secret that might have ended timed out, and ended the term | The sequencer left it undecided | It goes ahead if its writer's clock is before the end, and else gets 503 | node: `what_ends_while_the_time_is_in_doubt_is_neither_served_nor_called_ended` |

The simulator's seed 20091 then found a doubt that outlasted its cause: replicas kept the vote from their boot, since their mended clocks were behind a cluster time
that had gone ahead. A replica now drops such a vote after 10 s (`the_doubt_ends_when_the_clocks_are_mended_even_if_time_has_gone_ahead`).

The fix had also removed a node's own wait for time to catch up, which it still needs while replicas run the last release. That is back, below format 4.

**Rejected.** Letting an outvoted replica adopt the majority's time: one slow clock and one delayed vote would then make the error last.

**Cost.** None measured.
