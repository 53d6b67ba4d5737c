# A node that was turned away counted as one that agrees

**Found by** a model, as a tester, on real processes.

**How it showed.** The replicas and three key nodes went back to a copy. A later joiner ran on its true, whole disk. In the copy its issuer's cap was full, or its release deprecated. Older values were served, and `status` exited with 0.

**Cause.** One test, "could it join?", also decided whether a node could object, and a node without a slot spoke only when told to wait. So each rule on admission was a rule on durability too, and the state under suspicion kept it.

**Fix.** A node tells what it remembers at every denial. The registry believes it unless its word may be false: it is revoked, or only former admins stand behind it (`state/hearing.rs`). An objector without a slot is told that the registry went back.

**Tried before.** A [prototype](../two-roll-calls.md) did only this, and left two cases wrong, since such a node [could not read its log](a-node-without-keys-could-not-tell.md).

**What stays.** A node that the registry does not know, and that only former admins have certified, is not heard: they could stop the cluster at will with such nodes. It is a known issue, since a forged objection costs only availability.

**Cost.** No waiting, and no format. A node that is turned away sends up to six small messages more every 400 ms.

**Tests.** `a_node_that_may_not_join_is_heard` in the registry's `hearing.rs`, and `a_node_that_is_turned_away_tells_how_far_its_log_went` in the simulator's scripts.
