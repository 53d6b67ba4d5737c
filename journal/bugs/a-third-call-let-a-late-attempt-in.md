# A third call let a late attempt in

**Found by** a model that read the sequencer, and showed it in a scripted test.

**How it showed.** A write's first attempt was held up, its repeat applied, and another write followed. The same call was then made a third time, and refused. The first attempt arrived, and undid the later write.

**Cause.** The sequencer keeps the last decision on each request that may be repeated, and refuses an older attempt if the record has changed since. Each decision replaced that memory, as if it had put the value back.

**What failed.** The first fix moved the remembered version only for a call that succeeded. Its review found two faults:

- A call that gets the stored answer of its idempotency key succeeds, and puts nothing back. So the hole stayed open.
- Once the record had changed, the version never moved again under refused calls. Equal ones that were sent at once, such as a fleet's "create unless it exists", then overtook each other, and would end in 429.

**Fix.** A decision that applies nothing first checks whether the record has changed since the last one. If so, that one's height is kept, and every attempt that was born below it stays refused until the request really applies. Younger attempts are judged by the new decision alone.
This is only the sequencer's memory, and its answer is one of format 6, so it needs no format.

**Tests.** `a_refused_third_call_does_not_let_the_first_attempt_in`, `nor_does_a_third_call_that_is_answered_from_memory` and `the_same_refused_calls_at_once_do_not_overtake_each_other`.
