# One host could push every node's audit heads out of the registry

**Found by.** The project's own records admitted it.

**How it showed.** Not run on processes. The registry keeps 8,192 heads, one for each boot, so a host that rebooted its node that often let the end of
every closed chain be cut unseen.

**Cause.** The oldest head went first, whosever it was.

**Fix.** The oldest of the node that has the most goes first.

That still let the host cut its own older chains unseen. A head that must go is now added to one for its node that holds their count and the sum of their
records. A check adds up the chains that have no head, fails if they are short of it, and says that it had only a sum. A node's newest head is never summed, since it may grow.

**Not taken.** A hash over the heads that went: a killed node's disk is ahead of its last head, and a boot that never reported has a chain and no head, so no honest
trail would match it. Giving each new boot its predecessor's head to record: it is exact, but takes a new message, and a record that making room must never drop.

**What stays.** A host that has rebooted its node thousands of times can make up for a cut with records that the registry never heard of, such as refused
certificates while it is cut off. And it can take the last second of reads before a kill, which shows as a chain that is not closed. To prevent that takes a round trip for each read.

**Cost.** Format 4.

**Test.** `one_nodes_reboots_push_out_only_its_own_heads` in `registry/src/state/audit.rs`, and
`a_cut_shows_in_a_chain_of_which_the_registry_has_only_a_sum` in `audit/src/verify.rs`.
