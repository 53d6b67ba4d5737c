# A restart made an agent ready while its service had old secrets

**Found by** a model, as a tester of the clients, from reading.

**How it showed.** `--on-change` failed after a change, and the agent was not ready. After a restart it was, although the command still failed.

**Cause.** The notice at an agent's start never counted, since a service may wait for its agent before it starts.

**Fix.** With `--pid-file` the agent can tell: the notice counts if that process runs, and was told of earlier files. Without one, an agent that is not ready for this reason leaves a note in the folder, which the next one takes over.

**Not chosen.** Counting every notice of files that the service was not told of. An earlier fix did, and a service that waited for its agent never started.

**What stays.** With only a command, a failure can mean that the service is down or that it is deaf. So if the secret changes while the agent is down, and the first notice fails, the agent is ready. It logs that, counts it and tries again.

**Cost.** If both stop while the notice fails, and the service waits for the agent, the note must be removed by hand.

**Test.** `test_a_restart_does_not_make_an_agent_ready_whose_service_is_behind`.
