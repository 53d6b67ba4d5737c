# A model of foundings, with disk keys and revocations

## Problem
Recovery's new rules were first checked by a stand-alone model that had only writes and `admin set`s. It left out revocations and the keys to the nodes' disks,
although several of 0.4.0's recovery bugs came from those two. A model that did not write the product's rules wrote it again in `testing/models`, and added both.
[The manual](evidence/models.md) lists its rules and sizes.

## Design
- **A disk is a view, some writes, and the keys that they are stored under.** A node takes a view's keys at once, and its writes only if the cluster serves. So a disk can show admins whose data it never got.
- **A revocation names any one node, and makes new keys,** as that of a release does.
- **The checks know real time, and the rules don't.** They are in separate files.

| Option for long runs | Result |
|---|---|
| Complete exploration alone | Two rounds have 7,231 states, and no stranger yet. Most altered designs first failed in runs of four to seven |
| stateright's simulation mode | Not tried: it lists every action of a state before it picks one, and a late round has millions |
| The state carries its dice, and has one action | Chosen. The usual checker runs it, and prints its counterexamples |

## What it found
Disk keys broke nothing, given three rules: a node notes keys before it uses them, heirs take office in their recovery, and an `admin set`'s keys go only to its admins.
Revocations needed four rules that the design lacked. I foresaw the first two, and the model confirmed them. It found the others.

| Hole | Rule | Found |
|---|---|---|
| Admins who were given up had revoked nodes, and a recovery merges that from a stranger's view | Strangers add no revocations | Foreseen |
| Former admins on old disks revoke the node that knows their heirs. That node has no say, so no conflict shows and their history wins | A view adds no revocation if another has later admins | Foreseen |
| Two histories each revoke the other's node, and both know the heirs. Nobody is left to refuse the former admins | A revoked node's signed view still says who the admins are | After 1.3 million states |
| A revoked node shows the highest founding. It makes a running node a stranger, and is then not kept itself | A revoked node's founding makes no strangers | After 1.9 million states |

The 20,000 runs of the test suite found neither of the last two, so run the large cases after any change of the rules.

## Wrong guesses
- I required a plain recovery to keep every write of the registry's view. But a founding may have gone on from that very view without a write that no node had any more.
- I checked that a disk has a way out only when it was made. Its heirs are named later, so the two rules about heirs had no counterexample.
