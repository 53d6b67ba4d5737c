# A late write undid what had followed its repeat at another agent

**Found by** the model that made [the fix for one agent](a-retried-call-applied-again-later.md), which left it open.

**How it showed.** A network held a write, and its agent answered 504 or was killed. Vault's library repeated it at the restarted agent, and the program went on to write another value. Then the first attempt arrived, and put the old value back.

**Cause.** Only the first agent knew the attempt's nonce, and Vault's requests have no id.

**Fix.** What the attempts share is their content. The agent marks a write that has no idempotency key, and the sequencer notes the last decision on each marked content, by app.
A repeat is sent after its first attempt, so it is decided above that one's birth, and every sequencer that still takes the first has its receipt. If such a twin exists, and the name has changed since, the write gets `Overtaken`, which binds its id.

A birth is a lease's height, and so up to 2 s old: the twin may be an earlier call's. An agent whose caller still waits knows that it is, renews its lease, and sends the write under a new id. It looks at the caller's socket first, since one that has hung up may have repeated the write elsewhere.

| Not chosen | Why |
|---|---|
| Refuse any marked write whose name has changed since its birth | Busy writers of different values would refuse each other |
| Order writes by their agents' clocks | A far writer loses to a near one for ever |
| Give the late write its twin's outcome | Two deletes at once would both succeed, and so would two writes with one `cas` |
| Answer `IdTooOld`, which older clients understand | It binds nothing. The refusal depends on the name's state, so a second copy of the forward could still apply |
| Compare the receipts' present hashes | They don't cover the app, so one app could test a guess at another's value |
| Keep the nonces on the agent's disk | It has none, and another agent would not see them |

**Cost.** Format 6. A write through the agent that goes back to a value of the last 2 s takes a lease and a second write. After ten such tries it gets 429. Below format 6, such a write waits for a new agent's first lease, which tells the format.
A late write that undoes nothing still adds a version, as one does that came before its repeat.

**Tests.** `crates/node/tests/rules/repeats.rs`, and `a_write_that_is_overtaken_is_sent_anew_only_while_its_caller_waits`.
The known issue's test sent no repeat. A write that was never repeated and never answered may apply at any time, so these replace it.
