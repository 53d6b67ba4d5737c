# A dropped node whose return was interrupted could never join

**Found by** a model, as a tester of membership.

**How it showed.** After `admin set`, or with a deprecated release, a dropped node was paused while it caught up. From then on its papers were refused.

**Cause.** Its seat as a joiner erased the record of its drop, and being sent back did not restore that. The same went for a member that was revoked and restored.

**Fix.** At format 6 both records stay until the node is a member, is removed, leaves, or comes under another issuer.

**Cost.** Format 6, since replicas of two releases must compute the same state.

**Test.** `a_dropped_node_whose_return_is_interrupted_can_return_again` in `crates/registry/tests/rules/dropping.rs`.
