# A node that was restored during a recovery did not come back

**Found by** a model tester of the operator's tools, and in a second form by the simulator.

**How it showed.** A revoked node whose removal was waiting was restored during a recovery, and removed afterwards all the same. And one that was both revoked and restored during a recovery never showed its data, so the recovery waited for ever.

**Cause.** An adoption repeated only the restoration's change of the policy, not its end of the removal. And the registry remembered the second node's process as gone for good, while it tells no process so during a recovery. That one kept running, and never got its slot.

**Fix.** An adoption ends the removal of each node that it restores. During a recovery, a revoked process is kept out only by the revocation itself.

**Cost.** Format 4.

**Tests.** `a_node_that_is_restored_during_a_recovery_…` and `a_node_that_is_revoked_and_restored_…` in `registry/tests/rules/branches.rs`.
