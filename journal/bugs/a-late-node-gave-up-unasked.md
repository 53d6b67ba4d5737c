# A node that missed a recovery gave up its writes unasked

**Found by** a model tester of recoveries, and by the simulator's rounds of rollbacks.

**How it showed.** Two nodes of three went back, the registry was lost, and a plain `recover` ran while the third was off. That one returned with a later password and a revocation,
set them aside, and served the old password to the revoked client. `status` said SAFE. In the simulator, hosts brought back a registry of a higher era, and running nodes dropped what they had acknowledged since.

**Cause.** A node compared its memory only with views of its own era. Any higher era passed for a recovery that had weighed everything.

**Fix.** A recovery's branch notes the newest view and the highest anchored block that it heard of, for each branch of any history. One rule, `Branches::has_dropped`, now holds across eras: what a node remembers must lie before the
end of its branch, or within what a later recovery weighed. An accepted loss covers a whole branch, since a branch's group is dead once a recovery has heard of it. It covers an unknown branch, which may have begun afterwards, only at the nodes that were silent.
The registry checks objections by the same rule, and so does the next recovery, where the late node's chain competes again. If nothing was written since, that chain wins and no write is lost.

**What failed.** Nodes objected to a recovery's own chain, as they applied blocks that it had kept from a branch which it left out. It now notes that chain's terms. And the stricter oracle found that a node which waits for a slot
got no confirm, and so never objected. It now sends what it remembers, and the registry decides. One that the registry turns away stays unheard: former admins can certify such a platform, and could then stop the cluster at will.

**What I rejected.**
- Comparing versions, as clients do. A recovery may resume from blocks that were never anchored, whose versions the late node's writes have too. For the same reason a shown loss now begins at the last version that was sure.
- Counting a block's epoch as heard. It shows that there were orders, not what they were, and would have excused the loss of a revocation.
- Noting who was heard. A node can be heard with one disk and return with another.

**What no design removes.** A node was silent while the admins accepted a loss, and returns from a branch that their recovery never heard of. In one run that branch is older, and the node must follow: that is what the flag is for. In the other, the hosts took the cluster
back afterwards, let the silent nodes write, and then brought the recovered disks again. The node and the registry have the same states in both. Only the order in time differs, and no server's clock may decide. I first made the node object in both, but then a mended
machine stopped a healthy cluster, and no plain recovery could end that. [Clocks now tell most such runs apart](a-loss-covered-later-writes.md).

**Cost.** A node that returns with more than a plain recovery heard of stops the cluster until another recovery, even if its block was never acknowledged or its order only moved a slot. The view grows by about 20 bytes
for each branch that a recovery heard of, and with `--accept-loss` for each node. Format 4. Not timed.

**Tests.** In `node/tests/rules/branches.rs`, `a_node_that_missed_a_recovery_gives_up_…` and `a_node_leaves_a_branch_…`. In the simulator's scripts, `a_node_that_missed_a_plain_recovery_…` and `a_loss_accepted_long_ago_…`.
