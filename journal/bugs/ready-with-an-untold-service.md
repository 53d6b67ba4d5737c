# An agent was ready while its service had not been told

**Found by** a model, reading the code.

**How it showed.** `--on-change` kept failing, so the service kept a replaced password, and `/readyz` said 200.

**Cause.** Readiness looked only at the files.

**Fix.** A failed notice of a change makes the agent not ready until one works.

**Not chosen.** Counting a service's very first notice too would stop every such service at its first start.

**Cost.** A service that has been told before, starts only once its agent is ready, and has a command that fails while it is down, would now wait for ever after a change. Its command must succeed then.

**Test.** `test_an_agent_is_not_ready_while_it_cannot_tell_of_a_change` in `python/tests/test_rendering.py`.
