# An agent was healthy without a role, and its patches queued through an outage

**Found by** a model tester of the clients.

**How it showed.** With its role deleted, an agent was refused everything while `/readyz` and `sys/health` said 200. In an outage, each patch of one secret failed 4.8 s after the one before, and at SIGTERM those got no answer.

**Cause.** A ping checked the certificate, and not its role. Each patch found the outage for itself, in its turn.

**Fix.** A ping checks the role too. Patches that were waiting when one found the cluster unavailable get its error.

**Cost.** One more look at the policy for each ping.

**Test.** `an_agent_whose_role_is_gone_is_not_healthy` and `patches_that_wait_for_each_other_share_an_outage`.
