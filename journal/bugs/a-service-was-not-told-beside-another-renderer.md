# A service was not told of a change that another renderer made

**Found by** a model tester of the clients.

| How it showed | Cause | Fix |
|---|---|---|
| Two agents keep one folder, each for its own service. One is down over a change, and its service keeps the old password | A version has one mark, which the first agent to tell its service removes | Each agent also notes the version that its service last heard of |
| `--once` renders a bad value while the agent is paused. The good one is written back, and the agent tells nobody | It compared with what it had last rendered | A version that it has not seen is a change too |

**Cost.** A folder has an empty `..told-…` folder for each service, which is known by its pid file and command. One that has changed them goes by the mark alone, once, and its old note stays.
Beside another renderer, a service may be told of files that are as they were.

**Test.** `a_service_hears_of_changes_that_another_renderer_made` in `crates/kedge/tests/truth.rs`.

**The second fix made a loop,** as the next model tester showed. Two agents whose commands remove a file each took the other's repair for a change, and reloaded their services without end.
A render that only puts files back now goes by the values alone. The same test shows it.

**An agent with no note yet went by the one mark,** as that tester showed too. So of two agents that first started after a change, only one told its service.
Nothing in a folder says which services have read it, and telling a service at each start [was turned down](service-never-told.md). Now the note alone decides: a service
is told unless it has a note of the present version. That deleted the mark, and the flag that said when to make one.
The cost is one needless signal when an agent first starts on a folder that `--once` has filled, if the service is running by then. Restarts cost none.
`two_agents_that_first_start_after_a_change_both_tell_their_service` shows it.

**Limit.** Two agents with the same command and pid file share a note, since nothing else tells two services from one service's restarted agent.
