# A service was not told that a passing secret had gone

**Found by** a model, as a tester of the clients. An earlier fix had made it.

**How it showed.** Two agents kept one folder. While one was paused, a secret came, its service read it, and it went. That agent never notified the service.

**Cause.** It found another renderer's version of the very secrets that it had last rendered, and took that for a repair.

**Fix.** That counts as a change if the watch has shown any since its own render, or has failed meanwhile. A repair alone still does not, or a command that removes a file would never rest.

**Cost.** With several agents, a put of the same value can notify a service.

**Test.** `test_a_secret_that_came_and_went_while_its_agent_was_paused_is_told`.
