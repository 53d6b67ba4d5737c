# A writer over 250 ms away still starved

**Found by** the model that gave [a far writer its turn](a-far-writer-starved.md), and left this as a known issue.

**How it showed.** In a scripted test, a write that took 600 ms to come back was overtaken again, by a near one that was the same.

**Cause.** Near writes waited for it for only 500 ms, and it needs two round trips. A write that waits for a second counts against the sequencer, so they could not just wait longer.

| Option | Verdict |
|---|---|
| Wait 800 ms | It only moves the limit to 400 ms, and leaves no margin to that second |
| Wait longer only for a series that has come back late once | It costs the far writer two more round trips of its 5 s |
| **After 500 ms, refuse the waiting writes as overtaken, and wait again** | Built. Their callers send them anew at once, so none stalls |

**Fix.** That is done twice, so the turn is kept for 1.5 s. It ends sooner if another far write has come back for its own turn, or if a waiting write's caller can't be asked to send it anew. A refusal applies nothing, and a write whose key has already applied still gets its first answer.

**Cost.** If the far caller has gone, near writes that are the same wait 1.5 s, in place of 0.5. A writer over 750 ms away can still lose its turn, since waiting longer would make the others late. It was not run on real processes.

**Tests.** `a_write_that_takes_over_half_a_second_to_come_back_gets_its_turn`, and `they_wait_only_for_a_while_and_not_for_a_first_attempt`.
