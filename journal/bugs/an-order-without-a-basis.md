# A proposal without a basis undid a later order

**Found by.** A model's review of the code, and then a case on real processes.

**How it showed.** Admins proposed to replace a replica at format 2, and left that proposal. After the raise they gave the slot to another machine. The last signature on
the old proposal then took the slot away again.

**Cause.** The registry looks for later orders on the same topic only if an order has a *basis*, the digest of what it would replace. It asked for one only if that digest
differed from the digest of nothing. Replacements, removals and `time set` have a topic, but the digest of nothing, the first and last through a wildcard arm.
It also asked for none at a threshold of one, although a proposal can date from a higher threshold.

**Fix.** Whether an order needs a basis is an entry in one table with no wildcard arm, and no longer inferred. Every order of the threshold needs one, except three
that can undo nothing or have another guard: a raise, a certificate, and a recovery, which answers a replica's challenge.

At format 4 the log must do what 0.4.0's does, so the replica that takes the order refuses it. From format 5 the log does too. Until every replica is upgraded, one of 0.4.0 can still pass such an order on.

**Tried and dropped.** On paper: give those orders real digests. At format 4 the two releases would then disagree on every such order. The topic already says all that is needed.

**Test.** `plans::no_proposal_is_carried_out_without_a_basis`, and `the_log_asks_for_every_basis_from_format_5`.
