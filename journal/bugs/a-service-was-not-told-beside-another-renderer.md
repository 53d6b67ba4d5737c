# A service was not told of a change that another renderer made

**Found by** a model tester of the clients.

| How it showed | Cause | Fix |
|---|---|---|
| Two agents keep one folder, each for its own service. One is down over a change, and its service keeps the old password | A version has one mark, which the first agent to tell its service removes | Each agent also notes the version that its service last heard of |
| `--once` renders a bad value while the agent is paused. The good one is written back, and the agent tells nobody | It compared with what it had last rendered | A version that it has not seen is a change too |

**Cost.** A folder has an empty `..told-…` folder for each service, which is known by its pid file and command. One that has changed them goes by the mark alone, once, and its old note stays.
Beside another renderer, a service may be told of files that are as they were.

**Test.** `a_service_hears_of_changes_that_another_renderer_made` in `crates/kedge/tests/truth.rs`.
