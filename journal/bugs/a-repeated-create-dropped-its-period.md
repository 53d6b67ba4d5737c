# Before format 6, a repeated create dropped its period

**Found by** a model, as a tester.

**How it showed.** An agent died between [the two writes](one-call-to-a-key-took-two-writes.md). The repeat got 200, and the key never rotated.

**Cause.** Nothing told that key from one that is meant to have no period. [Refusing both](a-repeated-create-was-refused.md) had been tried.

**Fix.** Each write has an idempotency key that is made from the request. So the repeat's create gets the first one's answer, and goes on to the period. Release 0.5.0's servers do that too.

**Cost.** Two reads and two idempotency keys, only before the raise. As with any write, a repeat after 15 minutes may be a new call.

**Test.** `at_format_5_a_repeated_create_gives_its_period_only_to_the_key_that_it_made`.
