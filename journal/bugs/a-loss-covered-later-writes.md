# An accepted loss covered writes that were acknowledged afterwards

**Found by** a model, in an audit of what 0.5.0 had loosened. A passing test of 0.4.0 had become an expected failure.

**How it showed.** The admins accepted the loss of two nodes. Those later served with replicas on old disks, and acknowledged a write. When the true disks returned, the two were strangers, and the cluster served on without it.

**Cause.** [Foundings](../foundings.md) stopped asking clocks which came first, since slow ones had let later writes be set aside. That made the worst case of the old rule the only case.

**Fix.** Clocks are asked again, but only to add a refusal. A node whose saved view is of a branch that began after every founding that it is offered is no stranger. It objects, and a recovery asks which history to keep.
It puts that time where a mark has its founding, as 0.4.0 did, so replicas of every release heed it. A founding's time is the latest of the replicas' clocks, the admin's and its own number. So an admin's slow clock does not let a node of an earlier try stop the cluster.

**Not done.** Letting every stranger with writes object. That needs no clock, but each mended machine would stop the cluster for a loss that was accepted.

**What stays.** The write is still lost if the old replicas' clocks were all behind, or one of the founding's was ahead. So too if the node has lost its view, or is turned away and so sees no view.
And a founding covers the whole of a branch that it knew, even one that runs on out of the admins' reach: a block's header has no time.

**Cost.** One fast clock in a history that was given up can stop the cluster, until one more `--accept-loss`. No format. The oracle's rule that a given-up node stops nothing now leaves out a node that has been on a later branch.

**Test.** `a_loss_does_not_cover_what_its_silent_nodes_write_later_elsewhere`, in the simulator's scripts.
