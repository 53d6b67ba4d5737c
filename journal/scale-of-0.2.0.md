# The scale of 0.2.0

These runs had 60 to 205 key nodes, 5 million secrets and 40,000 clients in three regions. No run broke a
promise. Every request counts in every figure. [The journal](measuring-the-shocks.md) has the earlier runs, and
[0.1.0's](figures-of-0.1.0.md) include power losses, 200 nodes at genesis and the cost against node count, which were not run again.

## Method

Each figure is from one run of [`kedge-lab play`](evidence/lab.md#on-many-machines), on the commit that its section names. The load is Harborline's unless a row says otherwise:
120,000 derives, 12,000 reads and 1,000 writes a second through the library. A derive is on time within 250 ms, and anything else within 2 s, from its scheduled send.

| Machines | Cores each | What they ran |
|---|---|---|
| 60 | 3 | One key node each |
| 146 | 2 to 4 | The nodes that were added |
| 5 | 4 | A replica each: two in us-east, two in us-west, one in eu-west |
| 30 | 4 | Clients, with `--load-processes 3` |

They were VMs on shared hosts, with 4 GiB a core. Their traffic crosses tunnels that use the VMs' own cores, often more than Kedge does, and add about 1 ms to a round trip. Speeds vary
between runs, and processors by up to a factor of two between machines. Round trips were 65 ms from us-east to us-west, 80 ms to eu-west, and 140 ms between those two.
The MTU was 60,000 bytes, an fsync took under a millisecond, and a process could open 20,000 files. Mutual TLS, authorization, metrics and the audit trail were on.
A partition cuts off servers only. The clocks were measured, and the check allowed at most 4 to 8 ms for them, or 15 ms under abuse.

## Harborline, through an upgrade

Commit 7f6f997, `upgrade.toml --then full-joins.toml`. A cluster starts on 0.1.0 with 5 million secrets. Under load, every server is upgraded and the format is raised.
Then come Harborline's seven faults, and 140 more nodes.

| Figure | Measured | Bound |
|---|---|---|
| On time | 99.9999% of 53 million: 47 derives were late, and one write was refused | 99.999% |
| Of those, during the upgrade and the raise | 15 derives | |
| p99 of derives, reads, writes, and a new client's first answer | 65, 175, 321 and 215 ms | 80, 200, 350, 800 |
| Longest pause in writes | 0.66 s, when the sequencer was killed | 2.5 |
| Answers from a revoked node | None after the order | 10 s |
| Five nodes rolled back at once serve | After 4.3 to 9.3 s | 30 |
| Six added nodes serve | After 14 to 27 s | 120 |
| 140 added nodes serve | After 33 s, the median 40 s, and the last 69 s. No request was late | 1.3 times a plain copy: missed |
| Peak resident memory of a node | 549 MB at the median, and 1,466 MB at worst | |

Plain TCP copies of the same data to 141 machines, on other VMs, were very uneven: the fastest quarter took 22 to 30 s, and nearly half over 97 s. Against 30 s, the median joiner took 1.3 times as long, and the last 2.3 times.

## Shocks

Commit d93a24d, with 5 million secrets. The first table is `shocks/catching-up.toml`. The second is seven more of `testing/workloads/shocks`, joined with `--then`.

| Shock | Measured | Target | |
|---|---|---|---|
| A region returns after 90 s | Its nodes serve after 4.2 to 5.2 s. 90 requests were late in the cut | 5 s | Missed by 0.2 s |
| One node goes back by 130,000 writes | Serves after 2.95 s; none late | 3 s | Met |
| One node loses its disk | Serves after 36 s; none late | 1.3 times a plain copy. One stream took 42 s here, from a disk that may have been cold | Not settled |
| 34 of 60 nodes go back by 300,000 writes | Writes pause 7.0 s. Derives and reads go on: 4,852 and 18 were late | 8 s | Met |
| Everything restarts | Nodes serve after 3.4 to 6.3 s, and derives are late until 5.2 s | 3 s | Missed |

| Shock | Measured | Target | |
|---|---|---|---|
| The key nodes in the leader's region are cut from the other key nodes | Writes pause 1.31 s, and 61 are refused. One derive was late, and no read | 1.5 s | Met |
| The same one way, each way; from half of the others; the sequencer alone | Writes pause 1.11, 1.23, 0.26 and 1.04 s; none late | 1.5 s | Met |
| The leader's region is cut off, with 700 new clients a second | 99.987% of that minute on time: 627 derives, 118 reads and 290 writes were not. Writes pause 1.57 s; their p99 is 2 s over the cut, and 240 ms from its fifth second | 99.999%; p99 350 ms | Missed |
| Every process stalls for 3 s | Writes are late for 0.54 s more, and derives for 1.5 s | 0.5 s | Missed |
| The same for 10 s | Derives are late for 0.72 s more | 0.5 s | Missed |
| A region freezes for 20 s, and thaws | 360 late derives while it is frozen, and 2 after | None after | Missed by 2 |
| The registry returns after 15 s | Derives are late for 1.6 s more. No later read or write is | 0.5 s | Missed |
| A region is lost, and 25 s later one more replica restarts | Writes pause 1.33 s and 0.08 s. 58 derives and 15 writes were late. No admin acts | 3 s | Met |
| Every seed is replaced (commit 7f6f997, a run of its own with 250,000 secrets) | New clients connect, and none of 5 million requests is late | They connect | Met |

The first run was 98.93% on time, and the second 95.04%. Of the second's 2,970,397 late requests, 238,299 were [avoidable](evidence/lab.md#the-report), and 192,209 of those were derives
around the registry's outage: 105,073 in its first 8 s, which a lease could in principle cover, and the rest after its end.

## One app against the others

Commit 7f6f997, `abuse.toml`: 17 abuses of 8 s each, with 250,000 secrets. Of the other apps' 29 million requests, one was late, so the target of 99.999% is met. Their p99 should also stay within twice its quiet value:

| The others' p99, in ms | Derive | Read | Write | |
|---|---|---|---|---|
| Quiet | 7.3 | 98 | 114 | |
| The worst of twelve: derives, batches, reads, missing names, malformed requests, lists, four kinds of connection, slow readers, 1,000 revocations a second | 7.7 | 98 | 129 | Met |
| A flood of small writes; of writes that expire; of 64 KiB writes | 7.1; 6.6; 6.4 | 266; 289; 225 | 885; 971; 658 | Missed |
| 19,000 watches, beside writes | 7.1 | 177 | 514 | Missed |
| 100,000 revocations in one order | 6.1 | 188 | 1,368 | Missed |

Reads wait for the head, so whatever queues in the log shows in everyone's p99.

## Writes

Commit 7f6f997, `write-waits.toml --then write-saturation.toml`, with 250,000 secrets. The steps from 20,000 have a tenth of the derives and reads, and last 10 s each.

| Offered a second | Answered | p50 from us-east, us-west, eu-west, ms | p99, ms | Read p99, ms |
|---|---|---|---|---|
| 1,000 | All | 83, 83, 96 | 114 | 100 |
| 3,500 | All | 87, 86, 100 | 125 | 99 |
| 10,000 | 98.5% | 116, 114, 126 | Refused | 237 |
| 20,000 | 18,800 | 308, 336, 346 | Refused | 127 |
| 35,000; 50,000; 70,000 | 22,500; 25,700; 22,300 | | Refused | 302; 307; 193 |

| Target | |
|---|---|
| p50 within 15% of 65, 65 and 80 ms | Missed: 28, 27 and 20% over. A median read, which also takes one round trip, took 74 ms |
| p99 of 110 ms at 3,500 a second, and no cliff up to 10,000 | Missed |
| 50,000 a second, steady within 10% | Missed: single seconds ran from 7,000 to 34,000. The sequencer's machine used 2.0 to 2.3 of its 3 cores, tunnels included |

These hosts were slow. On others, commit 9a6af5c did much better; [the journal](measuring-the-shocks.md#the-hosts-are-a-large-part) has both.

## Crowds, and few machines

| Workload | Commit | Measured | Target |
|---|---|---|---|
| `cold-start.toml`: 40,000 clients start in 10 s, and read 120,000 secrets a second | d93a24d | All 1.24 million on time. A first answer took 105 ms at p99 | Met |
| `six-nodes.toml`, on 6 nodes of 4 cores, with 20,000 clients at the full rates | d93a24d | 2 late of 5.3 million. With one node lost, 99.91% on time | 99.999%, met; 99.99%, missed |
| The same with all 40,000 clients, whose connections don't fit | 993770e | 4.1% on time: the cluster collapses, before any fault | Missed |
| `ten-harborlines.toml` with 300,000 clients, on 131 load machines | 7f6f997 | 1.4% on time: the cluster collapsed, and stayed so for the 30 s | 99.999%, missed |

Six nodes and ten Harborlines both ran into the limit of 20,000 files, and into their machines' cores: on six nodes Kedge used 0.7 to 0.9 of them, and the tunnels 1.4. In the last row full nodes refused about 21,000 connections each,
and clients kept dialling. Commit 993770e, meant to end that, did not save the six nodes; ten Harborlines have not been run on it.
Allow three connections for each client of 0.2.0, and for any whose UDP is blocked.
