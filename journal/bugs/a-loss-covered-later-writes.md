# An accepted loss covered writes that were made after it

**Found by** the simulator's rounds of rollbacks.

**How it showed.** Two nodes were off during `recover --accept-loss`. The hosts then took the registry back, let those two acknowledge writes, and brought the recovered disks again. Both set their writes aside, and nobody was asked.

**Cause.** A loss covered whatever a silent node had, also on a branch that its recovery had never heard of.

**Only time tells.** Take two runs. In one, the node's unknown branch came before the loss, and the admins meant to give it up. In the other it came after. But for their clocks, the node and the registry are the same in both.

**What failed.** I made the node object in both, since a stop can be mended and a silent loss can't. A known case then failed, in which no disk goes back: a site is lost, the admins accept the loss, and one of its machines is mended. It stopped the healthy cluster.

**Fix.** Each branch notes when it began by the latest clock, of the replicas' and the admin's, and a loss notes its order by the earliest. A node dates what it remembers by its own view, and a loss covers only what is older than its order. A node that can't date it objects.
So while one clock is right, a wrong one can only add an objection. At first the admin's clock alone dated a recovery, and a model tester showed that a fast one hid later writes.

**Why the clocks went again.** With every replica's clock set back, the two runs were the same once more, and the writes were set aside. And a node of an earlier try stopped a later one. With [foundings](../foundings.md) there is a third outcome for both runs:
the node keeps its disk, stops nothing, and `status` names it. The admins can still go back to it with `--keep`.

A running client follows any accepted loss. It can't stop the cluster, and would otherwise refuse until its restart after every `kedge restore`.

**Test.** `a_silent_nodes_unknown_branch_stops_nothing_and_stays_on_its_disk_whatever_the_clocks_say` in `registry/tests/rules/branches.rs`.
