# An accepted loss covered writes that were made after it

**Found by** the simulator's rounds of rollbacks.

**How it showed.** Two nodes were off during `recover --accept-loss`. The hosts then took the registry back, let those two acknowledge writes, and brought the recovered disks again. Both set their writes aside, and nobody was asked.

**Cause.** A loss covered whatever a silent node had, also on a branch that its recovery had never heard of.

**Why it can't be told.** Take two runs. In one, the node's unknown branch came before the loss, and the admins meant to give it up. In the other it came after. The node and the registry have the same disks in both, and only the hosts' clocks
could date a cold start. So the node follows in both, or objects in both. The first loses writes, and the second stops a cluster that needed no stop.

**Fix.** It objects in both. The rule for silent nodes is gone, with the list of nodes that a recovery had heard. A loss covers the branches that it knew of, whose groups were dead by then, and no others.
An [earlier fix](a-late-node-gave-up-unasked.md) chose the other way, for the sake of the first run. But a stop can be mended, and a loss that nobody is told of can't.

**What stays.** A running client follows any accepted loss. It has no way to stop the cluster, and would otherwise refuse until its restart after every `kedge restore`.

**Cost.** A silent node stops the cluster when it returns, if it alone has been through a cold start or a recovery. That takes a registry, and all nodes that answered, from before that moment. The admins then choose again, with the loss shown.
This is why `known_issue_a_node_of_an_unheard_loss_stops_the_cluster` can't be mended. The view is a little smaller.

**Tests.** `a_loss_does_not_cover_what_its_silent_nodes_write_later_elsewhere` in the simulator's scripts, and `a_node_leaves_no_branch_that_a_recovery_never_heard_of` in `node/tests/rules/branches.rs`.
