# A repeat entered the app of a restarted agent

**Found by** the model that made [the fix for a running agent](a-repeat-applied-in-two-apps.md), which took it for one that no fix can cover.

**How it showed.** An agent was restarted with another app's profile while a write was in doubt. Vault's or AWS's library repeated the write, and it applied in both apps.

**Cause.** The calls were only in the agent's memory, and Vault's only for two minutes.

**Fix.** Before a write whose caller names no app, the agent appends the call's hash and its own app to a file beside its socket or token file. The next agent there reads it. A crash of the machine ends the callers too, so nothing is synced.
Every call now counts for 15 minutes, as an idempotency key does. Vault's has no id, so after two minutes one refusal frees its path. No library repeats a 403.

**Not chosen.** Refusing all of Vault's writes for a while after a change of app needs no note of each call, but stops everybody who tries two profiles on one socket.

**What failed.** The next model tester killed the agent between a write and its answer, when the note was already cleared. And after one hang-up, each answered write to that path started its two minutes anew. A call now ends after its answer, and counts from its last doubt.

**Cost.** One or two appends for each such write, which waits up to a second for each. A new agent's first one waits for a lease. If the file can't be written, the agent logs that and goes on, which is a known issue. Refusing would stop every agent whose token is on a read-only mount.

**Test.** `test_a_repeat_stays_out_of_the_app_of_a_restarted_agent`. The known issue's test repeated a call that had got 200, which is a new call and must pass. No test waits out the two minutes.
