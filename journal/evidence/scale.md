# Figures at scale, before 0.7.0

Moved here whole from the manual, as it stood shortly before 0.7.0. [The manual's page](../../docs/evidence/scale.md) is the one that is kept up to date.

These runs had 3 to 60 key nodes on many machines, in three regions. No run broke a promise. Every request counts in every figure.
[The journal](../scale-of-0.3.0-and-0.4.0.md) has earlier releases' runs that were not repeated: 140 joins, abuse by one app, stalls, and writes up to saturation.

## Method

Each figure is from one run of [`kedge-lab play`](lab.md#on-many-machines). A derive is on time within 250 ms, and anything else within 2 s, from its scheduled send.
*Harborline* is the lab's standard workload: 40,000 library clients ask for 120,000 derives, 12,000 reads and 1,000 writes a second.

The machines were VMs on shared hosts, with 4 GiB a core. Their traffic crosses tunnels that use the VMs' own cores, about as much as Kedge does, and add over 1 ms to a round trip. Speeds vary
between runs, and processors by up to a factor of two between machines. Round trips were 65 ms from us-east to us-west, 80 ms to eu-west, and 140 ms between those two.
TCP used BBR, the MTU was 60,000 bytes, an fsync took under a millisecond, and a process could open 20,000 files. Mutual TLS, authorization, metrics and the audit trail were on.
A partition cuts off servers only.

## 250,000 instances

`quarter-million.toml`, at commit 82257b7c: 30 key nodes and 5 replicas of 8 cores, 90 load machines of 4, and 5 million secrets. That file had no roles, shares or admin's changes yet.
Each second has 500,000 derives, 100,000 reads, 2,000 writes and 1,000 new instances that log in.
**99.975% of 145 million requests were on time, which misses the target of 99.999%.** [The journal](../a-quarter-million.md) has earlier builds' runs, with 99.91 to 99.96%.

| Part of the run | Seconds | Late | On time |
|---|---|---|---|
| Quiet; the sequencer and the leader killed; nodes paused, revoked, added and rolled back | 156 | 197 | 99.9998% |
| A region's servers cut off for 20 s | 24 | 35,506 | 99.75% |
| 5,000 new instances a second | 60 | 50 | 99.9999% |

Over half of the late requests came in the three seconds in which the region's nodes stopped deriving and its clients moved. A fifth were those of its new instances, which must log in abroad.
The load lagged by at most 120 ms, and decided 1% of them.
When quiet, the median derive took 6 ms, a read 92, a write 118, and a new instance's first key 109, login included. Writes paused for at most 1.06 s.
Before the last minute, a node's machine used 2.8 cores, and a replica's 1.5.

Later builds ran with the full policy, on hosts that withheld up to half of some machines' cores. They did worse, and it is not known how much of that is the builds'. [The journal](../where-the-time-goes.md) says where the time went.

| Commit | The region is | On time | Late requests that the load sent late |
|---|---|---|---|
| a0ce5748 | Cut off | 98.9% | 63% |
| a0ce5748, with 250,000 secrets and no other faults | Killed, and another frozen; then twice the requests | 99.8% | 55% |
| b9609f17 | Cut off | 95.9% | 83% |
| b9609f17, in half the time and with 250,000 secrets | Killed | 89.8% | 74% |

## Crowds, and few machines

| Workload | Measured | Target |
|---|---|---|
| `six-nodes.toml`, commit df01d9c7: Harborline on 6 nodes of 4 cores, with 250,000 secrets | 99.994% on time. Of its 627 late derives, 620 came in the first 8 s after the fleet had connected. With one node lost, 99.9999% | 99.999%: missed. 99.99%: met |
| `overload/requests.toml`, scaled to three such nodes and 14,000 clients, commit bea8a032 | All of 160,000 derives a second were on time. At 2.5 times that, 166,000 were. From 2 s after it, all were | 90% of the peak; 2 s: met |
| `overload/clients.toml`, likewise, commit 82257b7c | 40,000 clients got 120,000 derives a second on time, or 99.8%. After growing to 100,000 within 10 s, they got 149,000. When their rate fell to a tenth, 73% were on time from 2 to 10 s after, and 96% in the next 20 s. With 24,000 and 60,000 clients: 134,000, 98.7% and 100% | 90%: met. 2 s: missed |
| `overload/handshakes.toml`, likewise with 12,000 clients | Of 3,000 and 15,000 new clients a second, all and 6,740 were on time, with 99.96 and 28% of derives. From 2 to 10 s after, 97% | 70% of the peak: not shown, since the peak may be higher. 2 s: missed |
| `shocks/two-regions.toml`, commit df01d9c7: 60 nodes on 21 machines of 8 cores, with 50,000 secrets | Nodes served 1.9 s after their start, and requests stayed late for 12 s. The load itself ran up to 3 s behind, so that is an upper bound | 5 s: not shown |

**Past their capacity, nodes serve the clients that are in, and new ones wait.** Those must all shake hands once the load falls, which is why recovery is slow: a node takes in about 3,000 connections a second.
On these machines one node of 4 cores carried about 50,000 requests a second, and 32,000 on the slowest hosts. Allow three connections for each client whose UDP is blocked.

## On one machine

The same workloads run scaled down, as [the lab's manual](lab.md#running-a-workload) shows. Waits then include the lab's proxies, and depend on what else the machine is doing.

### Nodes that limp, die and join

These are release builds of commit 704daf46 or soon after, on eight cores of a busy machine. Each figure is one run. A link leads to figures that were measured otherwise.

| Target | Measured | |
|---|---|---|
| With 140 of 200 nodes killed, writes resume in 2 s; in 4 s if they only fall silent | [At most 0.87 and 2.48 s](mechanisms-from-the-guides.md#membership-how-long-it-takes) | Met |
| No survivor refuses a derive then, and no write is lost | With 14 of 20 killed, none was. A client that has lost all its own nodes is late | Met |
| A new node derives after 1 s, and reads and writes after 2 s | 0.26, 0.26 and 0.27 s, with 2 million secrets | Met |
| Nodes read again within 1 s of a cut's end | 0.33, 0.46, 0.47 and 0.57 s | Met |
| No write is refused in `grey/longer-way.toml` | None. In a run whose load itself lagged by 377 ms, 77 of 13,263 had no answer | Met on cores with room |
| With a tenth of the servers slow, the median write takes at most 1.15 times as long | `grey/slow-tenth.toml`: 0.98, 1.05, 1.03 | Met |
| And the reads' p99 at most 1.3 times | 1.22, 1.37, 1.30. With only the sequencer slow, 0.96 | Missed if a replica is slow that [Europe's nearest quorum needs](../../docs/internals/slow-servers.md#limits). The next is 1.75 times as far |
| Losing the leader's region pauses writes for under 1 s | `grey/leader-region.toml`, with 9 nodes: 0.69 s | Met |
| A login does not wait for a paused node | A new process has its first key in 8 to 19 ms. With one of three nodes paused, a third of 270 took about 63 ms, and at most 69 | It waits 50 ms |
| The library is 99.999% on time | `troubled-rolling.toml`: 3 late of 116,909, and 835 where the load lagged. With only its library clients: 1, 1, 0. Of [three causes](../two-untuned-workloads.md#what-makes-the-library-late), one has been mended since | Missed |
| The recipe is 99.99% on time | 26 late of about 58,000 there, and 921 where the load lagged. See also below | Met in `recipe-rolling.toml`. Missed in a cut, and on full cores |

### Lost regions

`regions/*.toml` play a hundredth of the 250,000 instances, with a limit on packets. Each run has about 250,000 requests, and the target allows 14 to be late. These are one or two runs each, of development builds of 0.7.0, on six cores of a busy machine.
[The journal](../a-login-in-an-opening.md#results) says what was late.

| Fault | Late |
|---|---|
| us-west is cut off; us-east | 2; 23, 25 |
| us-west is killed | 2, 0 |
| us-west is frozen | 4, 8 |
| The registry's leader stops hearing | 5, 65. Later builds had 997 and 1,919, when the registry [stalled for 2 s](../noise-and-queues.md#what-is-left) |
| Twice the requests and ten times the new instances, for 10 s | 22% and 23% of its derives |

With us-east cut off, most are the first requests of new instances, whose login then takes 280 ms.

### Plain clients

Each kind of client ran each workload by itself, on 5 to 8 cores. The figures are late requests in each run, all of them derives. The restarts are of commit 704daf46 and earlier, and the rest of development builds of 0.7.0.
The *floor* is what `testing/plain_floor.py` works out for such a client with faultless servers.

| Client | `recipe-rolling.toml`: a rolling restart beside a paused node, of 27,884 | `plain-cut.toml`: a cut of 13 s around 80 clients, of 18,869 | Its floor |
|---|---|---|---|
| The library | Not measured | 0 | |
| [The recipe](../../docs/reference/api.md#when-a-node-is-cut-off) | 4, 0, 0, 0 | 3 | |
| Behind `deploy/haproxy.cfg`, with HAProxy 2.6 | 384, 399, 387, 383 | 278 | 291 |
| Steady: follows `Link`, and stays where it is answered | Not measured | 263 | 265 |
| Simple | Not measured | 776 | 742 |

The recipe's target is 99.99%, which allows two in the restart and one in the cut. While the registry's leader dies, hangs and limps in `regions/plain-leader.toml`, simple clients had none late of 43,309, in three runs.

For 1,000 nodes, see [the simulator](simulator.md).
