# One host could push every node's audit heads out of the registry

**Found by.** The project's own records admitted it.

**How it showed.** Not run on processes. The registry keeps 8,192 heads, one for each boot, so a host that rebooted its node that often let the end of
every closed chain be cut unseen.

**Cause.** The oldest head went first, whosever it was.

**Fix.** The oldest of the node that has the most goes first.

That still let the host cut its own older chains unseen. A head that must go is now added to one for its node that holds their count and the sum of their
records. A check adds up the chains that have no head, fails if they are short of it, and says that it had only a sum. A node's newest head is never summed, since it may grow.

**Not taken.** A hash over the heads that went: a killed node's disk is ahead of its last head, and a boot that never reported has a chain and no head, so no honest
trail would match it.

**The sum could still be cheated.** A host that had rebooted its node thousands of times could make up for a cut with records that the registry never heard of, such as refused
certificates while it was cut off. From format 5, the registry gives a node its last head along with its keys, and the next chain's first batch records that head. Making room never drops that record.
So the anchored chains form a list, from the newest, whose head the registry always has. Removing a link shows as a missing record of the chain that held it.
Reading the predecessor's head from the disk would need no message, but the host chooses what a boot finds there.

**What stays.** A head that reaches the registry after the next boot's admission is only in the sum, as are the chains from before format 5. And a host can take the last second of reads before a kill, which shows as a chain that is not closed. To prevent that takes a round trip for each read.

**Cost.** Format 4 for the sum. Format 5, and one small batch for each boot, for the links.

**Test.** `one_nodes_reboots_push_out_only_its_own_heads` in `registry/src/state/audit.rs`, and
`a_cut_shows_in_a_chain_of_which_the_registry_has_only_a_sum` and the test after it in `audit/src/verify.rs`.
