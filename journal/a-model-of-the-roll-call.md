# A model of the roll call

Three releases mended lost writes one at a time, and each time testers found more. Most were one mistake: a short cut decided that no absent member could know more, from something that old disks need not share.
So the decision is now one pure function, `roll_rule::Call::decide`. A cold start, a gap, a recovery and the warning in `status` all call it, and so does a model.

## How any disks can go back to any moments
My first plan was to give each node a disk with all of its versions. That is needless:

- A host can show a node any disk, so every node can answer any roll call, and store any history's blocks.
- Admins can accept any loss, so every start may go on.
- What no host can undo is a process's memory.

So a state is the set of all states that the registry has had, each with the nodes that have stored a block since. As each block is stored, every one of those is put to every roll call, with every combination of answers.
The model is `roll/whom.rs`. The older one, `roll.rs`, has what an answer proves: objections, stored writes, notes, an end that was only logged, and a change of leader. It calls the same function, but those five rules are its own switches, and no code of the product.

## What it finds
I had suspected the last five while I wrote it, and it confirmed each.

| Rule put back, or left out | Loses a write by |
|---|---|
| The present minimum, the present members, or most members at a start or a gap | [Old disks](bugs/old-disks-had-other-members.md), or [a rival](bugs/a-gap-did-without-most-members.md) |
| One view's members, or an excuse from old disks | [A node that was let back](bugs/a-recovery-skipped-a-node-that-was-let-back.md), or [a cancelled excuse](bugs/an-excuse-came-back-with-a-view.md) |
| Short cuts after any restart | [A history that was left behind](bugs/a-forgotten-history-served-again.md) |
| The default minimum for views that nobody shows | [A lone member](bugs/three-short-cuts-that-the-model-refuted.md) |
| Witnesses lift the two-region rule once they are named | [An order that was never committed](bugs/three-short-cuts-that-the-model-refuted.md) |
| A gap's short cut after `--dead` | [The dead as the rival](bugs/three-short-cuts-that-the-model-refuted.md) |
| Disks from the genesis anchor its secret again | [Other founders](bugs/a-claimed-secret-got-other-founders.md) |
| Today's rules | The two cases below |

Those that are in the function are mutations, in `roll-rule.toml`. The rest are the model's own rules.

## What stays open, and its price
| Case | Why no smaller fix exists |
|---|---|
| A key node's twin stores the write, and its first process vouches | That process sees what it would if the replicas had restarted beside one dead member. A new boot could be barred from quorums until unbroken members have heard of it, but then one node's restart beside a dead one stops a cluster of three |
| A group that declared replicas dead goes on in one region under `node excuse`, cancels that, and writes. The dead then cross a gap | They see what they would if one replica had restarted while that region was down. Without the excuse, a cluster that has truly lost the other regions could only be restored from a backup |

Both end if the roll call has no short cuts. Then, without witnesses, a restart of most replicas beside one dead member always stops the cluster, and so does one replica's restart while a region is down.
Those are ordinary faults. The first case takes a clone and a rollback of most replicas, and the second an accepted loss, signed for machines that were not destroyed. So the short cuts stay.

## What can't be won back
Each of these has a run that loses a write, and looks the same to every server that decides.

| Wish | That run |
|---|---|
| A restart beside two dead members | The others are cut off and removed, the two store a write, and the replicas go back |
| The same beside one, once another has left | That one and the leaver do so on disks from before it left |
| The same beside one, after a power cut | The power cut was a rollback, and the disks that it left have a minimum of 1 |
| A power cut that takes the only disk with a block does not wait for its note | The block was acknowledged, the rest went back, and that volume is late |

**Demanding more of a removal** would serve the first two for some clusters: no removal, drop or revocation could take more than half of the members without `--accept-loss`.
I did not build it. It ends with the first power cut too, and never covers two of three founders, or an autoscaler's nodes. And admins who remove a dead majority, which loses nothing today, would have to sign away the guarantee for all later writes.

A node that joined after the only leaver had gone could be spared, if the record had each membership's dates. That ends with the second leaver, so I left it.

## Not modelled
- Witnesses' own word, strangers and foundings, which have their own models.
- A node that becomes a member without a block, by `recover --keep`. One that was never a member here could then help one that is. The genesis [had that hole](bugs/a-claimed-secret-got-other-founders.md), and is now modelled.
- The past of a cluster from before the raise. It is taken to have had the default minimum, and today's regions.
- A standing excuse that was cancelled after the moment to which the replicas went back. A cold start can't know of that.

## Strangers' later writes
The third known loss is no short cut of the roll call. Nodes that an accepted loss left out serve again on old replicas, under clocks that date this before the loss.
Swap the two events, and shift the clocks: the nodes served first, and the admins then gave exactly that up. Every disk is the same. So a rule either stops the cluster in both runs, or in neither.

I built the rule that stops in both: a node objects, whatever the clocks say, if it has served on a branch that no recovery has heard of. The nodes of the known issue then object.
But 16 of some 340 other tests that I ran with it fail, 6 of the registry's and 10 scenes. In most, a node that the admins gave up stops the cluster when it returns, with right clocks, and rival admins can do that with each cold start of theirs. That breaks the promise that a stranger stops nothing, so I did not keep it.

Before format 8 froze, I looked for a stored field that would tell the two runs apart. There is none: a field can only hold what its writer has heard, and the two sides exchange nothing. Each party that both reach can be rolled back with the rest, except witnesses, who already end this.
Adding the nodes' own clocks would only make more hosts lie, and would let one given-up node's fast clock stop the cluster.
