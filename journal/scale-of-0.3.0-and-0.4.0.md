# The scale of 0.3.0 and 0.4.0

These runs were not repeated with [today's](../docs/evidence/scale.md). [Earlier ones](on-real-machines.md) led up to them, and [those of 0.2.0](scale-of-0.2.0.md) include cuts and rollbacks. No run broke a promise. The commits are from just before 0.3.0.

## Method

Each figure is from one run of [`kedge-lab play`](evidence/lab.md#on-many-machines), on commit 44e0c8a unless another is named. Unless a row says otherwise, the load is that of *Harborline*, the lab's standard workload:
40,000 library clients ask for 120,000 derives, 12,000 reads and 1,000 writes a second. A derive is on time within 250 ms, and anything else within 2 s, from its scheduled send.
There were 250,000 secrets, unless it says 5 million.

| Machines | Cores each | What they ran |
|---|---|---|
| 60, and those that joined | 3, but six had 4 | One key node each |
| 5 | 4 | A replica each: two in us-east, two in us-west, one in eu-west |
| 42, or 180 for more than one Harborline | 3 or 4 | Clients |

They were VMs on shared hosts, with 4 GiB a core. Their traffic crosses tunnels that use the VMs' own cores, about as much as Kedge does, and add over 1 ms to a round trip. Speeds vary
between runs, and processors by up to a factor of two between machines. Round trips were 65 ms from us-east to us-west, 80 ms to eu-west, and 140 ms between those two.
TCP used BBR, the MTU was 60,000 bytes, an fsync took under a millisecond, and a process could open 20,000 files. Mutual TLS, authorization, metrics and the audit trail were on.
A partition cuts off servers only. The clocks were measured, and the check allowed 5 to 9 ms for them, or 16 ms under abuse.

## Harborline

`harborline.toml`, with 5 million secrets and seven faults.

| Figure | Measured | Bound |
|---|---|---|
| On time | 99.99997% of 32 million: 10 derives were late, all of new clients, and one write got no answer | 99.999% |
| p99 of derives, reads, writes, and a new client's first answer | 68, 164, 173 and 219 ms | 80, 200, 350, 800 |
| Longest pause in writes | 0.47 s, when the sequencer was killed | 2.5 |
| Answers from a revoked node | None after the order | 10 s |
| Five nodes rolled back at once serve | After 3.2 to 5.2 s | 30 |
| Six added nodes serve | After 26 to 40 s | 120 |

![Waits through Harborline's faults](evidence/scale/harborline.svg)

| Other runs | Measured |
|---|---|
| `upgrade.toml`: servers roll from 0.2.0 and the format is raised, and then come the seven faults | None was late in the upgrade, and 73 of 41 million in the faults |
| `cold-logins.toml`, commit 7e7e059: 39,348 clients log in within 10 s, and read 120,000 secrets a second | All 1.24 million on time. A first answer took 349 ms at the median, and 647 at p99 |
| `full-joins.toml`, commit c562d07: 140 nodes join, with 5 million secrets | They serve after 41 to 54 s, and none is late. Plain TCP copies took 27 to 177 s, and 88 at the median. Against their fastest tenth, the last join took 1.4 times as long, where the target is 1.3 |

## Workloads that Kedge was not tuned for

These are one run each of release 0.4.0, with 60 key nodes of 3 cores, 5 replicas, 40,000 clients and 250,000 secrets, in three regions. Here too the VMs' traffic crossed tunnels that use their cores, and their speeds varied.
The check of 146 million requests found no wrong answer and no lost write. The workloads' files are not in this repository.

| Workload | On time | Most late requests were |
|---|---|---|
| Overlapping partial failures | 99.991% | Derives, while some nodes were slow |
| A rolling restart, with other failures | 99.91% | Derives of plain HTTP clients that follow [the recipe](../docs/reference/api.md#when-a-node-is-cut-off) |
| A surge, with slow and restarting nodes | 99.67% | Derives of simple plain HTTP clients. 2% of writes were late too |
| Links between regions that keep failing | 99.09% | The same derives |
| Two regions down together | 74% | All requests, for the 26 s until every replica was back, which a [cold start](../docs/internals/registry.md#cold-start) needs, and for 15 s more. Fewer were late for another 13 s, which overlapped other faults |

A node's process took about half a core for 2,500 requests a second.

## Shocks

The first three rows are one run, which was 85.4% on time. Of its 3.1 million late requests, 356,000 were [avoidable](evidence/lab.md#the-report). The last two are another, of commit c562d07 with 5 million secrets.

| Shock | Measured | Target | |
|---|---|---|---|
| The leader's region is cut off, with 700 new clients a second | Writes pause 1.23 s. 92 writes and 358 derives were late | Under 1 s; none | Missed |
| The registry returns after 15 s | Derives are late for 1.65 s more | 0.5 s | Missed |
| Every process stalls for 3 s; for 10 s | Derives are late for 1.41 and 1.05 s more | 0.5 s | Missed |
| Every key node restarts | Derives are late for 7.0 s, where 0.2.0's were for 5.7 on other machines | 3 s | Missed |
| One node loses its disk | It serves after 40 s, and none is late | | |

![Waits through the shocks](evidence/scale/shocks.svg)

## One app against the others

`abuse.toml`, commit b464082: 23 abuses of 8 s each, from a machine of 8 cores. None of the other apps' 39 million requests was late, so the target of 99.999% is met. Their p99 should also stay within twice its quiet value.
It did under 21 of the abuses. Under [expiries, and the watches that follow them](on-real-machines.md#expiries-and-keys-changes), the writes' p99 was 443 and 526 ms against 108, which misses it.

## Writes

`write-waits.toml --then write-saturation.toml`. The steps from 20,000 have a tenth of the derives and reads, and last 10 s each. 0.2.0 ran on the same machines.

| Offered a second | Answered | p50 from us-east, us-west, eu-west, ms | p99, ms | 0.2.0: answered; p50 from us-east; p99 |
|---|---|---|---|---|
| 1,000 | All | 91, 89, 103 | 114 | All; 95; 137 |
| 3,500 | All | 92, 90, 104 | 120 | All; 104; 159 |
| 10,000 | All | 130, 128, 143 | 216 | 96%; 225; refused |
| 20,000 | All | 252, 252, 266 | 548 | 14,000; 576; refused |
| 35,000; 50,000; 70,000 | 11,800; 24,500; 31,900 | | Refused | 19,400; 17,600; 16,700 |

| Target | |
|---|---|
| p50 within 15% of 65, 65 and 80 ms | Missed: 39, 36 and 28% over. A median read, which also takes one round trip, took 77 ms |
| p99 of 110 ms at 3,500 a second | Missed here. [Nine nodes on one machine](two-ways-for-a-block.md) had 93 to 94 ms, on a RAM disk |
| No cliff up to 10,000 | Met |
| 50,000 a second, steady within 10% | Missed. At 35,000 the sequencer changed twice, and under 7,000 a second were written for 6 s. Its thread is the limit, at about 33 µs a write on these machines |

## Several Harborlines

| Workload | Measured | Target |
|---|---|---|
| Five Harborlines on 60 nodes, commit f343a03 | 99.91% on time: 99.994% of derives, every read, and 88% of writes | |
| Ten Harborlines, the same | 12% on time, and next to no write. Every node's machine was full | 99.999%: missed |
| A replica's machine, under one, five and ten Harborlines | 1.6, 1.9 and 2.0 cores | No higher: missed |
| Servers' CPU for Harborline's fleet on 60 nodes, with its start | The processes took 102% of 0.2.0's. Nodes' machines, tunnels included, took 69% | A third: missed |

## On one machine

| Workload, one run each | Measured | Target |
|---|---|---|
| 6 nodes share one core, and 4,000 clients ask for twice what they can answer on time | 151% of that goodput. Late for 1 s after it, and for 2 s after a stall | 90%; 2 s: met |
| `flash-sale.toml`, while a region's link flaps | On time: the library 100%, the recipe 99.99%, behind HAProxy 99.15%, other plain clients 97.61%. The recipe sends `Kedge-Time`, whose lease outlasts these cuts; without it, on a busy machine, 99.74% | 99.7%: missed behind HAProxy |

The lab's delays spare the TCP handshake, so each new connection to another region is a round trip quicker than it would be. That flatters the plain clients' figures, and HAProxy's most.
Its figure is also from an earlier `deploy/haproxy.cfg`, which over real distances [never failed over to another region](bugs/the-balancer-never-went-abroad.md).

`python3 journal/evidence/scale/plot.py` redraws the plots from the files beside it.
