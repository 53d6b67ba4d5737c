# A region goes

The client's own timing, and several of the numbers below, [gave way](noise-and-queues.md) after a run on real machines.

At full size, nearly all late requests came while a region was cut off. A killed region, a deaf leader and a surge were far worse, although each leaves enough capacity.

## The rig
`testing/workloads/regions` plays 0.96% of `quarter-million.toml`: 2,400 clients that log in, on 9 nodes, with about 250,000 requests a run. Each node's clients share a queue of 3,840 packets a second.
The usual load takes half of that. The limit was set from the real run's figure, so its agreement with that run proves nothing. A budget of 14 late requests stands for 99.999%.

A first rig gave each host a network namespace, with a switch in C. The toll's wire already had real packets and delays, so it gained partitions and a tunnel for clients only.
The lab's clients had also shared one `Trust`. That hid a login's trip for the petition key, and gave each new client the list of nodes.

Runs had six cores of a busy machine. Baselines and trials are single runs of seed 1, on builds that counted each packet's cause. A run that tips over varies by a factor of several.

## What multiplied the packets
| Where | What the counts showed |
|---|---|
| Any queue of 10 ms | Derives were hedged from 4 ms on. In a surge's first second, 8,900 first attempts had 9,500 copies. Credit did not stop it: a reserve of 8 is four seconds of a slow client's requests |
| The same | A derive that was 30 ms late dialled its refuge and every unmeasured region, at up to 1,800 dials a second of about 20 packets each |
| A stall of the registry | Each read and renewal went to all three nodes, with a ping to each. All copies were answered in one instant, which queued for 480 ms |
| The end of a stall, and a cut's healing | After 250 ms without the registry, a node called back every session, at 15,000 a second in all. Each call made its client repeat what it had in flight, and forget the queue |
| A killed region | All refugees went to one region, and each dialled a second node there |
| A crowd | A login raced about eight SYNs in its first second, and went on every 2 to 4 s |

The node's soundings need half a second to call a jam here. By then the queue was 400 ms deep, and pauses overshot to 20 s. So the client must notice first.

## What changed
All but the last four apply only in a crowd. Each gain is the run without that change, against the run with it. They depend on each other, since any one multiplier can tip the whole over.

| Change | Without | With |
|---|---|---|
| A client that feels a queue holds a request for up to 130 ms, to share a datagram | Surge: 38% on time | 100% |
| No hedge of a derive before 30 ms | Surge: 54% | 100% |
| Renewals and second copies of reads wait, and so do the pings that go with them | Deaf leader: 10,243 late | 480 |
| A read's first hedge waits too | Deaf leader: 6,408 | 261 |
| Answers that a stall held leave at 4/3 of the pace at which they came | At twice the pace: 1,864 | 261 |
| No calls after a short loss of the registry, and a second's worth after a long one | Flapping link: 300 late of settled clients | 0 |
| A second refuge | Simulated, where the nearest region has three fifths of the room: 35% on time | 96% |
| A client's own timing counts as a queue | The same: 84% | 96% |
| A derive that is 200 ms overdue holds the next for up to 1 s | The simulated deep queue: a goodput of 0.02 | 0.15 |
| A request is repeated first at a node that answers | The same: 0.09 | Over 0.1, which is the test's floor |
| The first refuge after 1 s, not 8 | Frozen region: 39 late of settled clients (an earlier build) | 5 |
| Logins back off | Crowd: 0% on time at the end, or 20% with gaps of up to 6 s | 69% with 30 s |
| The beacon vouches for a far login's node, and three hung handshakes don't double a login's patience | Not measured alone | |

Also not measured alone: a long pause no longer forbids dials once its node has room, a spare is judged by its neighbour's quickest wait, and a crowd dials no spare while any of its nodes has a queue.

## Results
Seeds 101 and 102, on a release build of all but the change to repeats. Other work kept the machine's 32 cores overloaded, so there was no time for a third. Baselines are of seed 1.

| Late requests | Before | Seed 101 | Seed 102 | Target |
|---|---|---|---|---|
| us-west cut off | 6,573 | 20 | Spoiled: 40,720, with the load 631 ms behind | 14 |
| us-east cut off | 255 | 72 | | 14 |
| eu-west cut off | 14,381 | Spoiled: 958, of which 875 came before the fault. An earlier build had 83 | | 14 |
| Killed | 31,387, and 17,992 in a jam before the fault | 17 | 39 | 14 |
| Frozen | 9,316 | 39 | 160 | 14 |
| Flapping | 7,676 | 29 | 58 | 14 |
| Deaf leader | 7,925 | 5 | 65 | 14 |
| Surge, on time during it | 26% | 99.8% | 78% | 80% |
| Two regions: seconds until 99% | 21 | Spoiled: 25. An earlier build had 11 | | 3 |
| Crowd: on time from 3 to 23 s after | 0% | Spoiled: 73%. An earlier build had 69% | | 99% |

## What is left
- **New clients** are nearly all that is late in a cut or a kill. A login abroad makes four round trips and a quorum's round, about 400 ms, before its first derive. One of them fetches the petition key. Only a login that opens in a datagram gets under 250 ms.
- **A frozen region** had 13 and 99 late requests of settled clients, some by seconds. Those runs had no counts. Probably noise passed for a queue, and put off those clients' refuges.
- **A surge still tips over** in some runs, and pauses then overshoot. The node's controller was not changed.
- **A crowd and two regions' return** are limited by TLS handshakes. Logins that have backed off make the long tail.
- **A stall of 1.5 s** can still queue for 100 ms at its end, since nodes then refuse reads, and clients take them to the next.
- Nothing here has run at full size, and `harborline.toml`'s bound on p99 was not run again. `quarter-million-killed.toml` is ready.

## Spreading
Always spreading refugees over both regions costs half of them 140 ms, which breaks Harborline's p99. So a crowd keeps a session in both, and prefers the nearer as it did, by distance plus queue.
That is a third more sessions, but no more handshakes at the start, since each client measured both regions anyway, and none when its region goes.
In this rig gathering alone lets one region take all refugees: with eu-west cut off, 2 settled clients' requests were late with one refuge, and none with two.

**Why spreading seemed to worsen the deep queue.** In that simulation all distances are equal, and ties went to the lowest node. So the nodes got 3,547, 2,484 and 1,500 datagrams in the first second, and the last drained
within the ten seconds that are judged. Breaking ties at random, with nothing else changed, took the goodput from 0.10 to 0.018. The old figure was luck. It is now met with an even load.

## Wrong guesses
- Spreading held answers at random, by up to half of their wait, put most of them into the first moments. Keeping their order is flat, and makes none wait longer than the oldest.
- Not letting a lease clear the mark of a node that refuses reads saved a third of the retries at full disks. But it would keep reads abroad for 10 s after a long election, so it was dropped.
- Vouching at first gained nothing: the beacon's directions came before the login's own connection, which was then thrown away.
- Requiring silence in two regions before the long hold left the deep queue at 0.026.
- An earlier refuge exposed an older bug in one of 800 simulated cases: a queue that a stalled node had stated kept a lone client from leaving blocked UDP for 2.3 s. It now excuses only as much silence as it could cause.
