# Python called an applied write invalid

**Found by** a model tester of the clients and connectors.

**How it showed.** A put was applied and its answer lost. The retry's body was slow, so the node said 400, and `put` raised
`Invalid`: "nothing changed".

**Cause.** The doubt from an earlier attempt was carried only past `Forbidden`.

**Fix.** The rule is turned round. Only the answers that the idempotency key keeps, a failed condition and a missing secret, speak
for every attempt. Any other error after a doubt is `OutcomeUnknown`.

**Cost.** None.

**Test.** `test_only_a_remembered_answer_ends_the_doubt` in `python/tests/test_transport.py`.
