# The clients tell their time with each read

**Problem.** With every server's clock two hours ahead, a secret with an hour to live was not found, and an agent removed its file. The client's own clock was right,
but only its writes told it. Nodes now refuse such an answer if the request tells the time, so each client must do that by default.

**When the library may tell it.** A node of release 0.4.0 hangs up on a dated read, so the library sends one only at format 5, which a node names with each lease. That left two gaps.

| Gap | Options | Chosen |
|---|---|---|
| A new client may read on the beacon's word, before any lease. A short command would then never tell its time | Send the read undated; always wait for the lease, which can cost the first read one more round trip to the registry; or go by the profile | The profile, if the cluster began at format 5. Otherwise the read waits. Derives and writes never do |
| The registry signs the lease but not the format, and a revoked seed may hand over a true lease | Sign the format, which changes what 0.4.0 verifies; or believe only members | Only members. After a stranger's lease the client renews at once |

**Through the agent.** A caller's `Date` replaces the agent's own, so a program gets the same answers there as from a node. Before, it counted only for writes with an idempotency key.
A cached answer has passed only the agent's clock, so a caller whose date is over 2 s off bypasses the cache. Keeping each secret's end in the cache was not taken:
a read does not return it, and the cache is documented to be that much out of date anyway.

**Rendered folders** needed nothing more. A watch follows the servers' clocks and reports a delete, but the agent then reads the prefix, that read is vetoed, and the files stay.
With cluster time behind no event comes, so a file can outlast its lifetime, as it does in an outage.

**A veto is final.** Every node goes by the same cluster time, so a retry would spend the budget and the time-out for nothing, and the library would shun healthy nodes.

**Tests.** `crates/client/tests/clocks.rs`, and `a_callers_date_vetoes_through_the_agent_and_its_caches` in `crates/kedge/tests/agent.rs`.
