# An accepted loss covered writes that were made after it

**Found by** the simulator's rounds of rollbacks.

**How it showed.** Two nodes were off during `recover --accept-loss`. The hosts then took the registry back, let those two acknowledge writes, and brought the recovered disks again. Both set their writes aside, and nobody was asked.

**Cause.** A loss covered whatever a silent node had, also on a branch that its recovery had never heard of.

**Only time tells.** Take two runs. In one, the node's unknown branch came before the loss, and the admins meant to give it up. In the other it came after. But for their clocks, the node and the registry are the same in both.

**What failed.** I made the node object in both, since a stop can be mended and a silent loss can't. A known case then failed, in which no disk goes back: a site is lost, the admins accept the loss, and one of its machines is mended. It stopped the healthy cluster.

**Fix.** Each branch notes when it began by the latest clock, of the replicas' and the admin's, and a loss notes its order by the earliest. A node dates what it remembers by its own view, and a loss covers only what is older than its order. A node that can't date it objects.
So while one clock is right, a wrong one can only add an objection. At first the admin's clock alone dated a recovery, and a model tester showed that a fast one hid later writes.

**What no design removes.** If every replica's clock is set back as well, the two runs are the same again. `known_issue_a_loss_covers_later_writes_of_its_silent_nodes_if_every_replicas_clock_was_behind` shows it.
A running client follows any accepted loss. It can't stop the cluster, and would otherwise refuse until its restart after every `kedge restore`.

**Cost.** Format 4. A few bytes for each branch. A silent node of an unknown branch stops the cluster if it has lost its view, or if a replica's clock was ahead of the loss when that branch began.

**Tests.** `a_loss_does_not_cover_what_its_silent_nodes_write_later_elsewhere` in the simulator's scripts, and `a_node_leaves_an_unknown_branch_only_for_a_later_loss_in_which_it_was_silent` in `node/tests/rules/branches.rs`.
