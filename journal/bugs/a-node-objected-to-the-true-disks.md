# A node that had heard old disks objected to the true ones

**Found by** the simulator, and kept as a known issue.

**How it showed.** A lagging node took the view of replicas on old disks. The true disks came back, and it stopped the cluster.

**Cause.** It gave up a probation that nobody had borne out only for a later era, since no process takes a lower epoch or term within one.

**Fix.** It gives it up for any view that has all that the probation began with. It follows if the numbers are higher. Otherwise it stops only itself, and says that it must restart. It tells no objection that rests on a probation before it has seen the whole view.

**What stays.** That restart, in about half of the cases. The registry could leap again for such a node, but that would put a serving cluster on probation.

**Cost.** An objection during a probation can come one round later.

**Test.** `a_node_that_has_heard_old_disks_follows_the_true_ones_or_asks_for_a_restart`.
