# The agent dated a repeated write anew

**Found by** a model tester of the clients.

**How it showed.** An agent was paused for 16 minutes with Python's retry in its socket. It then applied that write a second time,
over a newer one. At a node the same repeat got 504.

**Cause.** Only a write's first `Date` tells that its idempotency key may have been forgotten. The agent dropped the header, and
sent its own clock.

**Fix.** A keyed write keeps its caller's `Date`, unless that is ahead of the agent's clock. If the date is older than a key
lasts, a refusal is reported as 504.

**Cost.** None.

**Test.** `the_agent_passes_on_a_keyed_writes_date` in `crates/kedge/tests/truth.rs`.
