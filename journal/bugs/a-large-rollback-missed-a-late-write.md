# A large rollback missed a late write, and exited with 0

**Found by** a model that tested the operator's tools.

**How it showed.** During a rollback of 150,000 secrets, the bad deploy overwrote one more. The command did not name it, and exited with 0.

**Cause.** The closing check makes a second plan, which needs every change since the time. The rollback's own writes had pushed those out of the nodes' memory, and the command took that `TooOld` for success. Its own writes were conditional, but that says nothing of the secrets that it did not write.

**Fix.** It notes the version before it plans. After `TooOld` it asks only for the changes since then, and names each secret that another has changed. If the nodes have forgotten even those, it says so and exits with 3.
Exiting with 3 at once would be true too, but every large rollback would then seem to fail.

**Cost.** One more read. In this path, a change during the planning counts as a later one, and so does one that only sets labels of a secret that the rollback did not write.

**Test.** `python/tests/test_large_rollbacks.py` fills the memory while the command waits at its question.
