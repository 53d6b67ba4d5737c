# An hour of faults

Moved here whole from the manual, as it stood shortly before 0.7.0. [The manual's page](../../docs/evidence/promises.md) is the one that is kept up to date.

`kedge-lab run testing/workloads/soak.toml` strikes 15 nodes and 5 replicas with random faults of every kind, under 9.5 million requests.
Commit 704daf46 ran it once, with the default seed, on six cores of its own. **It broke no promise, and met every bound.**

| | Measured | Bound |
|---|---|---|
| Faults | 287 | |
| On time | 99.76% | 99% |
| Longest pause in writes | 2.4 s, after [the leader's clocks jumped](../../docs/reference/known-issues.md#outages) | |
| Slowest revocation | Under 0.01 s | 10 s |
| Slowest join | 0.7 s | 120 s |
| Slowest recovery | 5.0 s | 30 s |

The load shared those cores, and its own lag decided 37% of the late requests. [The journal](../an-independent-check.md#the-soak) sorts them all by cause.
