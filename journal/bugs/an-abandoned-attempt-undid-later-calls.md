# An abandoned attempt undid later calls

**Found by** a model, as a tester of the clients.

**How it showed.** boto3 gave up on `UpdateAlias` after a second, repeated it, and then moved the alias again. The first attempt moved it back. A put that hvac had given up on replaced the next one. And a transit key's `min_decryption_version` that had got 504 applied after it had been lowered again.

**Cause.** [The agent's doubts](a-retried-call-applied-again-later.md) began when a write ended as unknown, and those attempts were still reading, or in flight. Transit's changes went straight to the client, past the doubts.

**Fix.** The agent looks at the caller's socket just before it sends a write that has no idempotency key, and sends none after a hang-up. A write in flight is in doubt from its caller's hang-up on. Transit's changes take the same way as all other writes.

**Cost.** A system call for each such write. TCP shows a shut-down sending side as a hang-up, so `nc -N` gets 503 there. On the Unix socket the two differ, and it works.

**Tests.** `test_a_caller_that_has_hung_up_starts_no_write` and `a_write_in_flight_is_in_doubt_once_its_caller_has_hung_up`.
