# An agent was ready for too long

**Found by** a model tester of the clients.

| How it showed | Cause | Fix |
|---|---|---|
| After a slow render, `/readyz` passed for 3 s, though a change had waited 20 s | Each render's end counted as current, and the next got 3 s of its own | A change that is already waiting counts from the last render's start |
| `/readyz` passed for up to 10 s after the last derive was served | It slept 5 s, and then waited out its ping's 4.8 s | It pings every 4 s, and is not ready once a ping has taken 2 s |

The first fix took a watch with nothing at hand for one with nothing to come, as a model tester showed: a burst had overrun it, and it had to resume. Now only a heartbeat
that was waited for says so.

**Cost.** A quarter more pings from agents with `--metrics`. Under steady writes, a folder whose render takes over 1.4 s is at times not ready.

**Tests.** `a_slow_render_that_lacks_a_change_does_not_make_an_agent_ready`, the test after it, and `an_agent_is_not_ready_before_its_ping_has_timed_out` in `crates/kedge/tests/truth.rs`.
