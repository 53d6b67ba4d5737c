# Three lost writes that the roll call does not reach

The simulator and models, as testers, found these. I first called all three limits of the [trust model](../../docs/trust-model.md#a-rollback-that-no-server-remembers). A reviewing model showed that the first is a trade, and that the third is proven only against a host that deletes every copy. Those two stay known issues.
Each argument gives two runs in which every running server has the same disk and gets the same messages at the same readings of its clocks. Any rule acts alike in both, and a promise or a requirement says how it must act in the first.

## Members that were cut off
1. All replicas stop at one moment, and three of nine members die. The other six run on. The replicas start again from their disks.
2. The six are cut off at that moment, and the replicas' disks are copied. The admins remove the six, the three take a write, and die. The replicas start from the copies, and the cut ends.

The six hear nothing in either run, and hosts can make a cut look like closed connections. The first run must need no admin, since it is only a restart of replicas beside a running majority. So the second serves the older value.

| Weighed | Why it fails |
|---|---|
| Count a long silence of the registry as a pause | The replicas may be down for just as long in the first run |
| Remove a member only once it has heard of that | Dead members could never be removed |
| Wait for every member at every cold start | [Tried](../two-roll-calls.md). It is safe, and stops the cluster in the first run |

A recovery has an admin, so it [does wait](a-recovery-believed-cut-off-members.md) when it can see that the registry went back.

## Strangers' later writes under slow clocks
1. At noon, hosts start two nodes with old copies of the replicas. They take a write on that fork, and go off. At one, the admins accept the loss of what those have. The two return.
2. The two go off without the write, and the admins accept the same loss. Hosts then start the two with old copies of the replicas, with every clock at noon, and they take the write. They return.

No message of the founding reaches those copies, so their disks end up the same. In the first run the two must not stop the cluster, since no node that a founding gave up may. They keep their disks in both, and `status` names them.

## A restored node without its view
1. A node is revoked, and broken into. The registry starts cold. The node claims a restoration and later writes, and says that it has lost its view.
2. A node is revoked and restored, takes a write, and loses its view. All others go back to before the restoration.

Only the view has a signature that the node could not make. Its log, its mark and its note are under keys that it had before the revocation. In the first run it must not stop the cluster.
A second copy of the view would cover one damaged file, and was not built. It would not stop a host that deletes both.
