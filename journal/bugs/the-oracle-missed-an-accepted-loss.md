# The oracle missed a loss that the admins had accepted

**Symptom.** Disaster seed 1285 on bd814e2e: "a running client reads behind itself". It was first reported as a wrong answer.

**The trace.** The client saw a write at 91 s, and then every disk that had it was emptied or went back. At 129 s the admins signed the loss of every write after version 3. A disaster took three of the five replicas at 141 s, before the oracle had seen that recovery end. The cluster came back in the founding's era.

**Cause.** The oracle's. A client may go on behind what it has seen once the admins accept that loss, but the oracle noted an acceptance only when it saw the recovery end. It already allowed for such a founding in what it asks of the nodes.

**Fix.** When an unknown founding shows in a view, and the recovery that the oracle lost sight of had `--accept-loss`, the loss counts as accepted at the time of that order's signing. What a client saw after that is still required.

**Test.** Only the seed. No script has been written for it.
