# Nodes signed for callers who had gone

**Found by** a model tester of overload.

**How it showed.** 3,000 callers each asked once for 1,000 signatures. Next to none was answered, and the app was refused for 45 s after they had all gone.

**Cause.** A batch never looked at its deadline, and all of an app's batches took turns, so none ended early.

**Fix.** Work on a batch stops at its deadline. On each client thread, an app's batches of over 16 uses run one at a time, in order, and one that has waited for half its time gets 429. In plain order without that limit, each would begin just too late to end.
The batch runs in a task of its own, since a connection that is stuck in a write polls nothing, and would keep the turn.

**Cost.** A task and a copy of the list for each long batch; not measured. A long batch waits behind its own app's. No new format.

**Test.** `service/src/batches.rs`.
