# An abandoned attempt undid later calls

**Found by** a model, as a tester of the clients.

**How it showed.** boto3 gave up on `UpdateAlias` after a second, repeated it, and then moved the alias again. The first attempt moved it back. A put that hvac had given up on replaced the next one. And a transit key's `min_decryption_version` that had got 504 applied after it had been lowered again.

**Cause.** [The agent's doubts](a-retried-call-applied-again-later.md) began when a write ended as unknown, and those attempts were still reading, or in flight. Transit's changes went straight to the client, past the doubts.

**Fix.** The agent looks at the caller's socket as a write gets its id, and sends none after a hang-up. A write in flight is in doubt from its caller's hang-up on. Transit's changes take the same way as all other writes.

**The first fix had two gaps,** which the next model tester found. It spared writes with an idempotency key, but a key stops only a second application, and not a late first one.
And it looked before the write waited for a lease, so the write could be born after its repeat.

**What stays.** `transit/restore` starts no write after a hang-up, but the library makes its writes, so one that is in doubt is not ended, and can retire versions later.
KMS's changes have a key from their SDK's id, which is new if the program itself repeats the call at another agent. Their first attempt can then still undo a later call.

**Cost.** A system call or two for each write. TCP shows a shut-down sending side as a hang-up, so `nc -N` gets 503 there. On the Unix socket the two differ, and it works.

**Tests.** `test_a_caller_that_has_hung_up_starts_no_write` and `a_write_in_flight_is_in_doubt_once_its_caller_has_hung_up`.
