# A lifetime that began while time was ahead outlives `time set`

**Found by** a model tester of clients' records, as [a lead](wrong-time-outlived-its-correction.md). It is still open.

**How it shows.** With cluster time a year ahead, a secret gets a `ttl` of a minute. After `time set` it is served for a year.

**Cause.** Its end is stored as a date, and nothing looks at that again.

**Built, and undone.** A version whose date is in the future has truly begun by now, so its lifetime could count again from now. After a correction the sequencer searched each app for those,
once a write of that app had told the same time, and its own host did too. The new end's last millisecond marked it, so that no later term shortened it again.
It passed its scripted tests, and a run of 5,000 secrets under kills. Within half an hour a model tester had it lose data in two ways:

| What happened | The wrong guess |
|---|---|
| Every clock stepped a day back, and the admin set the time by them. After the mend, a secret with 12 hours to live was gone for good | That three clocks are three witnesses. They often have one source |
| While the time was 20 days ahead, `rollback` put back a value with its true end, as a `ttl` of 10 days. After a right `time set` it ended 20 days early | That a `ttl` is a length. Any writer that wants a fixed end works it out from its clock |

Keeping the first end in each record would mend the first of these. Nothing mends the second: that write is, byte for byte, one that wants 10 days. A late end is the lesser harm, so the fix is gone.

**Also dropped, on paper.** Taking off the size of the correction, which ends a lifetime early if the error had grown since. Mending versions' dates, by which `rollback` knows that it can't place them.

**Test.** The expected failure is `known_issue_a_lifetime_that_began_while_time_was_ahead_ends_late`. `a_wrong_correction_shortens_no_lifetime_even_if_every_clock_agrees` and
`a_correction_keeps_an_end_that_a_writer_has_worked_out_by_the_wrong_time` hold the two losses.
