# A registry from before the raise was deaf to an objection

**Found by** a model tester of recoveries.

**How it showed.** The registry and two nodes of three went back to before `format raise`. The third said so, and the others went on serving the old password, also to a revoked client.

**Cause.** The registry took objections only at format 4, to keep format 3's log as it was released.

**Fix.** Only a node that has seen format 4 objects, so an objection proves that the raise happened, and with it that every replica once read format 4. The registry now records one at any format. A replica that has gone back to 0.3.0 stops at that
command, which is the right outcome. And a falling epoch is now a rollback in any era, so a recovery at format 3 does not hide it either.

**What I rejected.** Letting nodes tell each other. The objector takes no view, so it knows no peer, and the stop would end with its process.

**What stays.** If the leader itself runs 0.3.0 again, it can't read the objection, and no later release can change that.

**Cost.** None in a cluster that was never raised.

**Tests.** `one_node_stops_a_registry_that_went_back_to_before_the_raise` in `registry/tests/rules/branches.rs`; `a_node_objects_to_a_later_era_from_before_the_raise` in the node's.
