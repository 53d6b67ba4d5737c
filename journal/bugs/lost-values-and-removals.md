# A lost value let its last holder be removed, and kept a survivor from going on

**Found by** a model tester, on real processes, soon after write-offs were added.

**How it showed.** `node remove` of a stopped node ended well, though only its disk had an acknowledged value. And the one survivor of three, with a bad bit in an overwritten value, could never serve again.

**Cause.** A node that has written a value off acks as whole, which a removal takes as proof. A write-off needed a majority of all members, also of the dead, who could not go before it.

**Fix.** The command refuses a member that may have a value which is known to be lost, unless given `--accept-loss`. Nodes write nothing off while a leaving member is silent, unless it is revoked. After `recover --accept-loss`, which they tell by the era's leap, leaving members don't count.

**Left.** The command's check is by `status`, so it misses a write-off between that and the order, as when a proposal waits for signatures.

**Test.** `outages::losses::a_silent_member_that_leaves_is_given_up_only_by_accepting_a_loss`, and `a_member_that_may_have_a_lost_value_is_removed_only_on_request`.
