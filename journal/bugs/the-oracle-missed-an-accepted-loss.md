# The oracle missed a loss that the admins had accepted

**Symptom.** Disaster seed 1285 on bd814e2e: "a running client reads behind itself". It was first reported as a wrong answer.

**The trace.** The client saw a write at 91 s, and then every disk that had it was emptied or went back. At 129 s the admins signed the loss of every write after version 3. A disaster took three of the five replicas at 141 s, before the oracle had seen that recovery end. The cluster came back in the founding's era.

**Cause.** The oracle's. A client may go on behind what it has seen once the admins accept that loss, but the oracle noted an acceptance only when it saw the recovery end. It already allowed for such a founding in what it asks of the nodes.

**Fix.** When an unknown founding shows in a view, and the recovery that the oracle lost sight of had `--accept-loss`, the loss counts as accepted at the time of that order's signing. What a client saw after that is still required.

## A write that became a fact afterwards

Seed 2019 on the same commit said: "a node drops a write". That write had been applied only by nodes that were off during a founding, and no client had seen it. So the oracle did not list it among what the founding gave up.
A second founding went back to those nodes' data, and a client read it. Then every server went back to just after the first founding. The node set its state aside and followed, as that founding allows, and no server had any trace of the second.

The oracle now notes such writes with each founding, and lets a node leave them behind for it. The node must still keep a copy, and the checks of answers are as they were.

## A step that the simulated admins did not take

Seed 18150 said: "a recovery does not end". Former admins had signed it, and one damaged node knew their heirs. `status` named the heirs' keys, and said to have them sign.
The simulated admins did that only after they had gone on with one sound node alone, and here no node was fit for that. They now do it in that case too.

**Tests.** Only the three seeds. No script has been written for them.
