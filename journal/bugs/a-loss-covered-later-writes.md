# An accepted loss covered writes that were acknowledged afterwards

**Found by** a model, in an audit of what 0.5.0 had loosened. A passing test of 0.4.0 had become an expected failure.

**How it showed.** The admins accepted the loss of two nodes. Those later served with replicas on old disks, and acknowledged a write. When the true disks returned, the two were strangers, and the cluster served on without it.

**Cause.** [Foundings](../foundings.md) stopped asking clocks which came first, since slow ones had let later writes be set aside. That made the worst case of the old rule the only case.

**Fix.** Clocks are asked again, but only to add a refusal. A node whose saved view is of a branch that began after every founding that it is offered is no stranger. It objects, and a recovery asks which history to keep.
It puts that time where a mark has its founding, as 0.4.0 did, so replicas of every release heed it. A founding's time is the latest of the replicas' clocks, the admin's and its own number. So an admin's slow clock does not let a node of an earlier try stop the cluster.

**Not done.** Letting every stranger with writes object. That needs no clock, but each mended machine would stop the cluster for a loss that was accepted.

**What stays.** The write is still lost if the old replicas' clocks were all behind, or one of the founding's was ahead.

**Cost.** One fast clock in a history that was given up can stop the cluster, until one more `--accept-loss`. No format. The oracle's rule that a given-up node stops nothing now leaves out a node that has been on a later branch.

**Test.** `a_loss_does_not_cover_what_its_silent_nodes_write_later_elsewhere`, in the simulator's scripts.

## Three more ways
A model, as a tester, showed that the write was still lost if the node had lost its view, or was turned away and so saw none. And a founding covered the whole of a branch that it knew, even one that ran on out of the admins' reach.
All three came from dating a *branch*, by the node's *view*, against an *offered* view.

- The node now dates its last anchored block, by cluster time, and notes that in its mark, with the block's founding. The latter also keeps a stranger without `view` and `keys` from stopping the cluster.
- One that is turned away sends that date as it is, and the registry compares it with the founding's number. So there an admin's slow clock can cause a needless stop.
- From format 6, a founding covers a later-dated memory only as far as it heard of that branch. Before that, replicas of 0.5.0 must judge an objection in the same way.

The node's `a_founding_covers_nothing_that_was_anchored_after_it` and `nor_does_it_if_the_node_is_turned_away` show them.
