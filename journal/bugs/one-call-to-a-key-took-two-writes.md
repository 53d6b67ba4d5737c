# One call to a key took two writes

**Found by** a model, as a tester.

**How it showed.** An agent was killed while it made transit keys with a period. The repeats got 200, and some keys never rotated. And when two people cancelled a destruction at once, AWS's call was refused, and had disabled the key.

**Cause.** The agent made each call of two changes, and a kill or a rival could come between them.

**Fix.** Two new changes make both or neither.

**What did not work.** Cancelling first and disabling second needs no format, but lets the key work for a moment, or for good after a kill.

**Cost.** Format 6. Before the raise there are still two writes. A repeated create is then refused if its key may be half made, and a cancellation that has lost the race reports success, since the key is as it promises.

**Test.** `python/tests/test_key_writes.py`, which counts the writes in the audit trail.
