# After one pause, a dead source held up a copy for minutes

**Found by** a model tester, by reading the fix for [slow links](slow-link-never-catches-up.md).

**How it showed.** In a scripted node: one large answer came 100 s late, since the node had been paused. Its next question went to a peer that then died, and nobody else was asked for 200 s.

**Cause.** A node waits twice as long as large answers have lately taken, and can't tell a pause from a slow link.

**Fix.** A peer that stored blocks in time when it was asked, and no longer does, gets the usual 5 s.

**What was weighed.** Letting the wait only double with each round would make a slow link queue several repeats before it is believed, which was the first bug.

**Cost.** At most one needless repeat when a source falls behind.

**Test.** `gaps::one_late_answer_does_not_leave_a_node_waiting_for_a_source_that_has_died`.
