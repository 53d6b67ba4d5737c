# A recovery that lost nothing pinned a returning node's old state

**Found by** a model, as a tester of the core. 0.5.0 has it too.

**How it showed.** A node was off during a plain recovery, and came back so far behind that it copied. It kept `set-aside/recovery-…` for good, with its deleted values. On a half-full disk the copy never ended.

**Cause.** That folder goes once the node passes through the same state again. A node that copies passes through none.

**Fix.** The view lists where each recovery's chain leaves its last terms, and where each cold start began. If all of those since the node's last block lie beyond it, the node sets nothing aside for the recovery. A copy then keeps the old state as `copy-…`, which goes by itself.

**Not chosen.** Making the folder, and removing it after the copy. A restart would forget that it may go.

**Cost.** Such a node no longer keeps blocks that it stored and that were never anchored. A recovery lists only eight terms, so a node that was off for longer still keeps its folder until an admin removes it.

**Still open.** Another model, as a tester, showed the same after a power cut, where the recovery goes on from the node's very last block: `known_issue_a_node_that_copies_keeps_the_very_state_that_a_recovery_went_on_from`. Letting `was_passed` accept an equal head should end it. That changes what every node does in every recovery, and there was no time left to simulate it.

**Test.** `a_node_that_was_off_keeps_only_a_state_that_a_recovery_may_have_lost` in `crates/node/tests/rules/aside.rs`.
