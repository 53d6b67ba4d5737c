# A slow link kept a far clock from being outvoted

**Found by** a model, as a tester of the fix for [late votes](late-votes-held-time-back.md).

**How it showed.** One replica restarted 400 days ahead while the link between the other two took seconds. Cluster time stayed in doubt, undated writes got 503, and `status` named no clock.

**Cause.** A clock is outvoted only by a majority that agrees, and a late vote was compared as it was read. So it agreed with nothing.

**Fix.** A late vote agrees with any time within its span, but only against a clock that is outside that span. It clears no clock that was outvoted.

**What failed.** With that alone, `ever_later_votes_and_one_wrong_clock_do_not_hold_time_back_unseen` failed. I guessed that the late vote had cleared the slow clock, and then that the count had become unsteady. A trace showed the slow clock rightly outvoted, and the doubt gone one commit before the log had the new time. The doubt now stays until then, and its end holds no answer back.

**Cost.** None in format. A clock that is wrong by less than the link's round trip can't be told from the delay, and still causes doubt.

**Test.** `a_far_clock_is_outvoted_across_a_slow_link` in `crates/registry/tests/rules/time.rs`.
