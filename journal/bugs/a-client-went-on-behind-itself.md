# A client went on behind what it had seen

**Symptom.** In seed 42658 of the disasters, on 97bbead8, a running library client read a state that lacked a write which it had seen.

Every server had gone back by a second, which lost that write. The cluster started cold and went on, and the client rightly got no answers. Later the registry and two of the three nodes went back to before
that cold start, and the third node's file `view` was damaged. A recovery rightly kept the third node's chain, with no loss to accept. The client then read from it.

**Cause.** A node compared the client's version with the version at which the recovery began. But a view's branches are the ancestors of the *view*. A recovery's *data* can come through other branches,
and versions leap on each. So a high version says nothing of the client's branch. A script confirmed this.

Two special cases had been stacked on that comparison, for an unseen era and for a branch that the recovery never heard of. Asking where else it was wrong gave three more cases that no seed had shown:

| Case | Shown by |
|---|---|
| The recovery has heard of the client's branch, but only of its start, and keeps a sibling with higher versions. No file is damaged | A script |
| The registry carried only some of the blocks of one message, and so did not know its head's version. A cold start from there vouched for any client | A test of the partial carry. The rest is from the code |
| A founding did not know its head's version, and the disks go back to before its first block | A test of the rule alone |

**Options.**

| Option | Verdict |
|---|---|
| The data records each leap, so any node can tell whether it has a version | Exact, but it changes blocks, digests and backups, and grows with every failover |
| Trust a recovery's version only if its last term is of the client's branch | No new field. But a client that got a lease during a probation would have to restart after an ordinary recovery |
| Nodes report the version at each term's end | Spares a few more restarts. A node that has copied the state does not have those headers |
| A recovery notes, for each branch, the highest version that its chain provably has of it | **Chosen** |

**Fix.** `Weighed::kept`, from format 5. Its sources are the registry's head, the nodes' applied blocks, the kept tip, and the start of each branch in any view, each only if the chain has that block.
A client goes on only if some later branch vouches for it. The old comparison is left for cold starts, where it is right, and for recoveries at format 4, which has no room for the list.
The registry now carries all of a message's blocks or none. A head whose version is not known vouches for no later era.

**Cost.** A client that missed a whole branch must restart if every record of that branch's start is lost, even if it lost nothing. In 500 seeds, clients were judged by 150 plain recoveries.
The list refused at 4 of them where the bare comparison would not have. Those were not traced, so some may be refusals that an earlier branch had already made.

**One more, which I had let stand.** Any founding with higher numbers excused a client. I saw that its branch might have begun after that founding, and took it for a limit, since nothing tells which came first.
Seed 5997 on 207324f9 then made it: an old founding's disks came back under a client that had gone on elsewhere. Not knowing is a reason to refuse, as it is for a stranger.
A founding now excuses only the clients of branches that it knew. So if every disk that it hears is from before the last cold start, running clients must restart although a loss was accepted.

**Tests.** `rollbacks/scripts/clients.rs` has three wrong answers, and three scripts in which the client must go on.
The first script asked for `--accept-loss` at first: the node's objection had told the registry of the cold start. In the seed the registry had no quorum to hear it, so the script empties it.
