# 0.5.0 beside 0.4.0 and the first working version

[The manual](../docs/evidence/performance.md) has this release's figures and their method.

## The release
Commit bd814e2e ran in turn with 22fe5257 (0.4.0) on one machine of 32 cores, with the commands below and `--load-processes 10` for both. Commas separate the three runs.
The host withheld 817 core-seconds in 0.4.0's third turn and at most 97 in any other, so each change is 0.5.0's median against the mean of 0.4.0's first two. For the newcomers both builds ran at once, under the new lab's clients.

| | 0.4.0 | 0.5.0 | Change |
|---|---|---|---|
| The main job: right and on time, % | 100, 100, 95.0 | 99.9999 in each | One late request in 720,000 |
| Its servers' cores | 6.1, 6.2, 5.9 | 6.7, 6.4, 6.5 | +6% |
| Its clients' cores | 3.1, 3.2, 3.6 | 3.5, 3.3, 3.3 | +5% |
| Its derives' p99, ms | 2.4, 2.5, 530 | 5.2, 3.8, 3.9 | +1.5 ms |
| Its writes' p99 | 563, 568, 816 | 575, 536, 576 | +2% |
| A fleet's request, µs | 92, 93, 115 | 51, 47, 52 | −45% |
| Across regions: the servers' cores | 2.8, 2.8, 3.2 | 2.7, 2.6, 2.5 | −7% |
| The median derive there, ms | 1.1, 1.1, 10.6 | 2.0, 2.0, 2.0 | +0.9 ms |
| Read | 73.3, 73.3, 99.7 | 80.7, 80.8, 80.8 | +10.2% |
| Write | 78.5, 80.1, 117 | 85.9, 86.1, 85.5 | +8% |
| Thousand plain derives a CPU-second | 42, 41, 25 | 39, 41, 40 | −4% |
| Over HTTP/2 | 127, 119, 77 | 121, 130, 126 | +2% |
| Library derives | 860, 804, 514 | 1,003, 1,015, 973 | +21% |
| HMACs | 109, 102, 77 | 122, 132, 125 | +18% |
| Reads | 93, 98, 67 | 92, 96, 92 | −3% |
| Thousand writes a second, 384 in flight | 42, 41, 26 | 44, 46, 44 | +7% |
| 4,096 in flight | 109, 109, 80 | 130, 134, 129 | +19% |
| A lone write, ms | 2.28, 2.34, 2.99 | 2.21, 2.20, 2.44 | −4% |
| A new client, ms of the servers' CPU | 2.74, 2.77, 2.67 | 2.58, 2.62, 2.59 | −6% |
| One that logs in | 3.97, 3.95, 3.85 | 3.32, 3.27, 3.21 | −17% |

The main job's further CPU time is in the key nodes and the clients, and was not traced.

**A lone write had never been shown slower.** Its median varies by a tenth between new clusters of one build, and three runs had been too few. Over 18 clusters each, the median was 2.42 ms for 0.4.0 and 2.52 for this code. In the nine of the host's steady spell it was 2.32 and 2.18.
Both send and receive as often for a write. Turning off the replicas' note of their logs, which I suspected, gained nothing.

**Reads are dearer,** by 7 or 8% on two other hosts. About 0.6 µs of it is on the client threads, and no thread that serves them wakes more often. [The profile](reads-wait-as-bytes.md#what-is-left) is flat.

| Builds that were tried | Gain for each CPU-second | Verdict |
|---|---|---|
| Fat link-time optimization, with one code unit a crate | Reads 8%, library derives 11%, plain derives 5%, and 14% over HTTP/2 | It takes 510 s on 32 cores, not 126, and the README's first command is a release build. Not kept |
| One code unit for six crates on a request's path | None for reads, in six pairs on an uneven host | Not kept |

## An earlier build
Here commit bf405430 runs in turn with 22fe5257 (0.4.0) and 7e1edea (`first-working`), each under its own lab and clients,
three times on one machine of 32 cores. Cells are medians and ranges. The host withheld the cores for 52, 112 and 357 core-seconds in 0.5.0's three turns, and for at most 7 in the others'. No run was left out.

### The main job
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

The late requests were all derives, and rise with the cores that the host withheld; that cause is inferred. **The cores in this table don't compare.** One pair of profiles showed more time in waking threads,
so I suspected the library's timers. That was wrong: the lab had come to spread this load over 10 processes, where 0.4.0's took 3, and each then wakes for fewer requests. On one machine, three runs each:

| | Load processes | Clients' cores | Servers' cores | Write, p99 ms |
|---|---|---|---|---|
| 0.4.0 | 3 | 2.3, 2.4, 2.5 | 6.0, 6.2, 7.2 | 519, 729, 562 |
| 0.4.0 | 10 | 3.3, 3.3, 3.7 | 6.4, 6.5, 7.1 | 571, 558, 579 |
| 0.5.0 | 3 | 2.3, 2.5, 2.5 | 6.0, 6.7, 6.6 | 473, 677, 688 |

### Closed loops and the fleet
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

So reads and a lone write seemed slower than 0.4.0's, although [two changes](reads-wait-as-bytes.md) had drawn level on other hosts. Requests' ids and apps' usage were added in between.

| `kedge-lab bench --seconds 2`, thousands a CPU-second | `first-working` | 0.5.0 |
|---|---|---|
| Plain derives | 28 (24–30) | 35 (18–37) |
| Library derives | 1,151 (1,021–1,167) | 932 (536–1,051) |
| Reads | 113 (98–120) | 113 (73–114) |
| Writes | 14.5 (14.4–14.7) | 11.6 (7.9–11.8) |

### Across regions, and newcomers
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
| A write across regions | | [Its beat](a-fleets-request.md#three-beats-for-writes), which was 32 ms and is 21 |
| A new client | At 500 a second beside the fleet, cryptography on the client threads is 16%, their other code 23%, and accepting 4% | 2.3 handshakes each. Their cryptography is about a fifth of the 3 ms, and the rest is [some nine wake-ups a connection](how-clients-come-in.md#the-cost-of-a-newcomer). Half needs fewer connections, which are the client's spares. By the code, a large cluster's client dials a seed, its two best nodes, a refuge, and any region that it has not measured. Keeping the seed would pile a fleet onto it |
| A login | [Profiled before](how-clients-come-in.md#the-cost-of-a-newcomer) | The same, and 0.6 ms more at the replicas |
| An idle client | [Measured before](how-clients-come-in.md#an-idle-client) | A datagram each way in 1.9 s |
| HMACs | The checks' threads 18%, allocation and copying 10%, SHA-256 5%, finding the seed 4% | 0.3.0 gave them under a lease, which was [a bug](bugs/frozen-node-named-keys.md). The check must stay |
| Library derives | The client threads' kernel time 33%, HKDF 15%, the protocols' threads 13% | A check for each 2,048 keys of the busiest client, which bounds what a revoked one gets |

0.3.0 was not run again. [By 0.4.0's ratios to it](waits-for-memory.md), the earlier build's HMACs were about 44% below it, library derives 14%, and writes at saturation 11%. The release's runs would make that 39%, 8% and level, but its writes' gain on 0.4.0 was 19% on one host and 5% on the other.
