# 0.5.0 beside 0.4.0 and the first working version

[The manual](../docs/evidence/performance.md) has this release's figures and their method. Here commit bf405430 runs in turn with 22fe5257 (0.4.0) and 7e1edea (`first-working`), each under its own lab and clients,
three times on one machine of 32 cores. Cells are medians and ranges. The host withheld the cores for 52, 112 and 357 core-seconds in 0.5.0's three turns, and for at most 7 in the others'. No run was left out.

## The main job
`kedge-lab run harborline.toml --nodes 15 --scale 0.15 --clients 6000 --secrets 20000 --seconds 36` has all seven faults, and 720,000 requests. No run showed a broken promise. Each missed some expectation of the full-size workload.

| | `first-working` | 0.4.0 | 0.5.0 |
|---|---|---|---|
| Right and on time, % of all requests in each run | 95.1, 96.3, 96.8 | 100, 100, 100 | 99.9999, 99.992, 99.41 |
| Longest pause of writes, s | 0.59 | 0.46 | 0.47 (0.46–0.47) |
| Derive, p99 ms | 549 (457–725) | 19 (16–61) | 47 (9–176) |
| Read, p99 | 917 (907–1,033) | 262 (262–263) | 269 (259–385) |
| Write, p50 | 204 (203–204) | 74 (74–74) | 82 (75–84) |
| Write, p99 | 1,392 (1,334–1,407) | 462 (442–507) | 593 (592–650) |
| The servers' cores | | 6.0 (5.9–6.0) | 6.8 (6.7–7.0) |
| The clients' cores, with the load generator | | 2.3 | 3.5 (3.5–3.6) |

**Here 0.5.0 is no better than 0.4.0, and dearer.** With 400 clients a node the long beats don't apply. Its late requests were all derives, and rise with the cores that the host withheld; that cause is inferred.
The dearer servers and clients, and the writes' p99, are alike in all three runs. Only the clients were looked into.

One pair of profiles of 3,000 clients across regions, side by side on a busy machine, had 6,900 samples against 0.4.0's 5,400. Waking threads rose from 177 to 558, and the library's `Driver::poll` from 263 to 435.
Timers, `Call::advance` and the pool's upkeep came into the top of the list, and checking leases was level. So a client seems to wake more often, by its timers. Which timer it is was not found.

## Closed loops and the fleet
| `kedge-lab compare --seconds 2` | 0.4.0 | 0.5.0 | Change |
|---|---|---|---|
| A fleet's request, µs | 90 (89–95) | 45 (45–51) | −50% |
| Its p50 and p99, ms | 2.1 and 7.6 | 2.8 and 18 | |
| Thousand plain derives a CPU-second | 41 (40–42) | 39 (37–39) | −4% |
| Library derives | 815 (798–868) | 919 (909–1,095) | +13% |
| HMACs | 112 (108–117) | 120 (114–132) | +8% |
| Reads | 100 (97–102) | 93 (84–94) | −6% |
| Thousand writes a second, 384 in flight | 45 (41–45) | 43 (41–44) | −5% |
| 4,096 in flight | 123 (104–136) | 129 (119–134) | +5% |
| A lone read, ms | 0.57 (0.53–0.61) | 0.59 (0.58–0.59) | |
| A lone write, ms | 2.11 (2.08–2.19) | 2.36 (2.30–2.37) | +12% |

So **reads and a lone write are still slower than 0.4.0's**, although [two changes](reads-wait-as-bytes.md) had drawn level on other hosts. Requests' ids and apps' usage were added in between.

| `kedge-lab bench --seconds 2`, thousands a CPU-second | `first-working` | 0.5.0 |
|---|---|---|
| Plain derives | 28 (24–30) | 35 (18–37) |
| Library derives | 1,151 (1,021–1,167) | 932 (536–1,051) |
| Reads | 113 (98–120) | 113 (73–114) |
| Writes | 14.5 (14.4–14.7) | 11.6 (7.9–11.8) |

## Across regions, and newcomers
These are of commit 1a5389fa, on another such machine. For the newcomers both builds ran at once on 12 cores each, under the new lab's clients.

| | 0.4.0 | 0.5.0 |
|---|---|---|
| Median derive across regions, ms | 1.3 (1.3–1.5) | 2.0 (2.0–2.1) |
| Read | 74.3 (74.0–74.9) | 81.2 (80.7–81.2) |
| Write | 82.2 (81.9–83.8) | 94.7 (94.1–94.9) |
| The servers' cores there | 2.9 (2.8–3.2) | 2.6 (2.5–2.8) |
| The clients' cores | 2.2 (2.1–2.3) | 3.2 (3.1–3.4) |
| A new client, ms of the servers' CPU | 2.7 (2.3–2.9) | 3.1 (2.6–3.1) |
| One that logs in | 4.5 (4.3–4.5) | 4.0 (4.0–4.0) |

## What limits each
The shares are of all servers' samples in `perf record`, one run each, on a busy machine.

| Work | Profile | Limit |
|---|---|---|
| A fleet's request | Sending replies 22%, the client thread's own code 19%, the protocols' threads 31%, syncs 9%, cryptography 4%. No function of Kedge's has 1% | One packet for each reply, and wake-ups with cold caches. Only longer beats would cut those |
| A write across regions | | Its beat of 32 ms adds 8 ms to 0.4.0's median by arithmetic; the other 4 were not traced. A beat of 16 ms should meet the target, for twice the blocks. It was not tried |
| A new client | At 500 a second beside the fleet, cryptography on the client threads is 16%, their other code 23%, and accepting 4% | 2.3 handshakes each. Their cryptography is about a fifth of the 3 ms, and the rest is [some nine wake-ups a connection](how-clients-come-in.md#the-cost-of-a-newcomer). Half needs fewer connections, which are the client's spares |
| A login | [Profiled before](how-clients-come-in.md#the-cost-of-a-newcomer) | The same, and 0.6 ms more at the replicas |
| An idle client | [Measured before](how-clients-come-in.md#an-idle-client) | A datagram each way in 1.9 s |
| HMACs | The checks' threads 18%, allocation and copying 10%, SHA-256 5%, finding the seed 4% | 0.3.0 gave them under a lease, which was [a bug](bugs/frozen-node-named-keys.md). The check must stay |
| Library derives | The client threads' kernel time 33%, HKDF 15%, the protocols' threads 13% | A check for each 2,048 keys of the busiest client, which bounds what a revoked one gets |

0.3.0 was not run again. [By 0.4.0's ratios to it](waits-for-memory.md), HMACs are still about 44% below it, library derives 14%, and writes at saturation 11%.
