# Python's repeat had another key, so its first attempt undid later writes

**Found by** a model that tested the clients, on real processes behind a network that held packets for 15 s.

**How it showed.** Python's `put`, `put(create=True)` and `delete` ended in `OutcomeUnknown`. The agent restarted, and the program made each call again and wrote on. Then the first attempts arrived. An old password and a deleted token were back, and a new value was erased with its history.

**Cause.** [The sequencer stops such a write](a-late-write-undid-what-followed-its-repeat.md) only if the agent marks it. The agent left out each write with its caller's `Idempotency-Key`, since the repeat would have the same key. That holds for the retries inside one Python call. But a program's own repeat is a new call, with a new key. The same mistake had been mended for AWS's SDKs alone.

**Fix.** The agent marks every write. For a keyed one it also sends a hash of the action and the condition, which the sequencer compares in place of the whole request.

| Not chosen | Why |
|---|---|
| Leave the key out of the sequencer's own hash | Two releases would hash one id's write differently, and a retry after a change of sequencer would get 409 |
| Let Python use the old key again for the same call | After another write it would get the first answer, and store nothing. A restarted program has no old key |
| Let the program pass a key | Those that don't would stay exposed |

**Cost.** No format: it works with servers of 0.6.0 and 0.7.0, once both agents are upgraded. A keyed write is hashed once more, and takes two more round trips if it goes back to a value of the last 2 s.

**Test.** `a_late_write_undoes_nothing_although_its_repeat_had_another_idempotency_key`.
