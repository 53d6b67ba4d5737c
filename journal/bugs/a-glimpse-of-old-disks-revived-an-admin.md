# A node that had only glimpsed old disks brought a given-up admin back

**Found by** a model tester of the fix for [losses that covered later writes](a-loss-covered-later-writes.md).

**How it showed.** A loss had given up an `admin set`. The replicas booted for seconds on disks from before that loss, and one node that lagged heard them. With the true disks back it objected, and the plain `recover` that followed made the given-up admin an admin again.

**Cause.** The node dated that registry's view, and the keys in it, by the cold start that it had just made. No recovery had heard of that branch, so an `admin set` that was old, and given up, passed for a new one. The earlier rule for silent nodes had hidden this for some nodes.

**Fix.** A branch on probation has no block, and can change neither admins nor replicas. So a node notes the keys that it inherits as from before it. And it leaves such a branch for a higher era without an objection, if that era has weighed where the branch began, and has all its revocations.

**What stays.** Within one era the node still objects, and a plain `recover` ends that without loss. Its process, and clients that it gave leases to, may have seen a higher epoch and term than the true registry has, and neither can count down.
`known_issue_a_node_that_has_heard_old_disks_objects_to_the_true_ones_of_that_era` shows it. Restarting that node first avoids it.

**Cost.** Format 4. A byte for each branch.

**Tests.** `a_probation_that_nobody_bore_out_gives_a_node_nothing_to_object_with` and `a_probation_with_a_revocation_or_a_block_of_its_own_does` in `node/tests/rules/branches.rs`.
