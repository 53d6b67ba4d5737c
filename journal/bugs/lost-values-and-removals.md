# A lost value let its last holder be removed, and kept a survivor from going on

**Found by** two model testers, on real processes: one soon after write-offs were added, and one after the first fix.

**How it showed.** `node remove` of a stopped node ended well, though only its disk had an acknowledged value. And the one survivor of three, with a bad bit in an overwritten value, could never serve again.

**Cause.** A node that has written a value off acks as whole, which a removal takes as proof. One word answered two questions: "may the cluster go on?" and "may a disk go?".
A write-off also needed a majority of all members, also of the dead, who could not go before it.

**The first fix fell short.** The command refused a member that may have a lost value, and nodes wrote nothing off while a leaving member was silent. That missed a proposal that waited for signatures,
a moment at which the other members were silent, and a revoked member, which leaves by itself. It also made an outage: `--accept-loss` never left the command, so nodes that restarted waited for the leaver for good.

**Fix.** From format 4 an ack carries a digest of the values that its node goes on without. Such an ack anchors blocks, but ends a removal only if each leaver has acked with the same digest, or has been given up.
That is now part of the order (`RemoveWithLoss`, or `recover --accept-loss`) and stays in the slot until the removal ends or is called off. A write-off no longer waits for a leaver, and does not count one that is given up.
Older formats have no room for either, so they keep the first fix.

**What was weighed.** A plain flag, with no digest, would either keep every member from leaving while a value is lost everywhere, or trust a leaver that lacks *other* values.
The nodes' reports name what is lost too, but an anchor can overtake them.

**Cost.** While values are lost, a dead or revoked member keeps its slot, and counts in the majority, until `node remove --accept-loss`. `status` says so.

**Tests.** `crates/kedge/tests/lost_values.rs`, `node/tests/rules/outages/losses.rs`, and `a_member_leaves_those_who_lack_values_only_if_it_lacks_them_too_or_they_are_given_up`.
