# An agent was ready while its service had not been told

**Found by** a model, reading the code.

**How it showed.** `--on-change` kept failing, so the service kept a replaced password, and `/readyz` said 200.

**Cause.** Readiness looked only at the files.

**Fix.** A failed notice of a change makes the agent not ready until one works.

**What failed.** The first fix also counted the notice at an agent's start, if the service had been told before. The next model tester showed that a service which starts only once its agent is ready then waits for ever.

**Cost.** An agent that restarts is ready even if that first notice fails.

**Test.** `test_an_agent_is_not_ready_while_it_cannot_tell_of_a_change` in `python/tests/test_rendering.py`.
