# A second missed pause left the old votes standing

**Found by** reading the limit in [the earlier fix](a-withheld-vote-left-old-votes-standing.md). It was a known issue with a test.

**How it showed.** One replica's clocks stood still through two pauses within 30 s, and another replica did not come back from the second. For 2 s, a secret that had ended in that pause was read.

**Cause.** A vote that leapt ahead made the others lapse, but only once in 30 s, or one host could have held up every answer by swinging its clock. At the second leap, the replica's own old vote and the absent one's last vote were a majority.

| Option | Why not |
|---|---|
| Count only refuted leaps against the limit | It mends the test, whose first leap was borne out. One refuted leap opens the same window |
| Let votes lapse at every leap | A swinging clock holds up every answer until the next gossip, for good |
| Prove a vote new by the timer that gossip echoes | Two gossips and a round trip for each answer beside a swinging clock |
| Carry each vote in its reply to the round | A new message, and so no fix before the raise. Links keep their order and a replica gossips at its leap, so the reply already comes after the vote |
| **End a round only without the replica that leapt** | Built |

**Fix.** For 2.4 s after a vote leaps past the majority's, or is withheld, a round needs a majority of slots besides that one. If the others answer, their votes are new. If they don't, their votes lapse in 2 s, and the time is in doubt.
Both limits on leaps went, and so did the lapse of votes at another replica's leap. It needs no format.

**Wrong guess.** The first version discounted every replica that had leapt, unless too few were left. Half a second after a first leap the absent replica still counted as one, so nobody was discounted, and the answer was 2 s behind. Only a vote that the count outvotes needs discounting, and that always leaves a majority.

**What changed besides.** The leader's check of a block's lifetimes has no round, and may go by the old votes for those 2 s. A write that began after the pause either carries its writer's time or has waited for a round, so only one from before the pause gets through. Its client can't tell that from an answer that the pause held up.

**Cost.** Beside a clock that keeps leaping, rounds take as long as if its replica were down. If another replica dies within 2.4 s of a leap, admins' commands wait up to 2 s too, where only clients' requests did.

**Tests.** `nor_does_it_just_after_an_earlier_leap` and `a_follower_whose_clocks_swing_holds_up_no_other_replica`, in `registry/tests/rules/time.rs`. The first has the old expected failure's case, and five more.
