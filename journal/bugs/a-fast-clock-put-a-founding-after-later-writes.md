# A fast clock put a founding after later writes

**Found by** the simulator, in disaster seed 1303290 at 352840a4. It was not known whether the product or the oracle was wrong. It was the product.

| Second | What happened |
|---|---|
| 32 | The admins accept the loss of nodes 3 and 4, and go on with node 5. Their clock is an hour ahead, and so is that founding's number |
| 56 | From older disks, a second founding goes on with node 4. Its number is one higher |
| 87 | Node 4 has gone back to before it served there. A plain recovery goes on from nodes 3 and 4, under no founding. Its signers know of both |
| 88 | Node 3 stores write 1808 |
| 105 | The replicas are damaged, and node 4 goes back. A plain recovery takes the first founding from node 5, and node 3 for a stranger to it. It serves without the write |

The seed also damages node 3. Its script needs neither that nor the second founding.

**Cause.** A founding's time was the latest of its number, the admin's clock and each replica's. [That was chosen](a-loss-covered-later-writes.md) so that no slow clock lets a stranger stop the cluster. So any one fast clock hid later writes.

**Was it promised?** The guarantee's sentence does not reach it, since node 3 had been removed. The trust model listed it as a limit: "under clocks that put this before the loss". But a limit claims that the servers could not tell. Here every replica's clock was right, and the order of second 87 named a later founding. So the oracle, which has no excuse for clocks, stays as it is.

Five more scripts lost a write in the same way. One needs no wrong clock: a recovery dated a node only by its view, so one that had lost that file was a stranger to it, although the node itself knew better.

| Option | Verdict |
|---|---|
| The earliest of the clocks | Safest, but an admin's slow clock then lets every stranger stop the cluster |
| Cap the founding's number by the replicas' clocks | Hosts could then number a founding below an earlier one, whose nodes would silence its own |
| Refuse an order whose clock is far from the replicas' | It keeps a window, and replicas that have lost their time would block a recovery |
| A plain recovery asks for `--accept-loss` if its signers know of a later founding | It would make the admins give up that founding's silent nodes, which have writes too |
| **Most replicas' clocks date a founding** | Chosen. The same clocks date the service. The admin's only numbers it |
| **A plain recovery notes the highest founding that it knew of** | Chosen. It needs no clock, and goes with every mark, note and proof in the field that has the founding |

A node that is fenced or turned away sees no view, so from format 7 it tells the registry when it last served. Its older message has that time where a founding's number goes, and the registry can't tell the two apart.

**A wrong worry.** A founding's number used to pass every date that it heard of, which ended a stop by a node whose clocks had been ahead. Its time no longer does. But it weighs that node's blocks, so one founding still ends the stop. A script holds that.

**Cost.** If most replicas' clocks are behind at a founding, or one clock was ahead when a stranger's branch began, that stranger stops the cluster until one more `--accept-loss`.

**What stays.** Most replicas' clocks are ahead at the founding, or behind afterwards, and no admin who knows of it runs `recover` there. Shift all times, and that is an admin's slow clock and a node that is rightly a stranger.

**Changed checks.** The oracle's rule that a given-up node stops nothing left out nodes on a branch that the clocks put later. It now also leaves out those on one that truly was later.

**Tests.** `rollbacks/scripts/later_writes.rs`. Six of its scripts failed before.
