# Running at scale

What broke when Kedge first ran on separate machines, and what was done about it. [scale.md](../docs/evidence/scale.md) has the
hardware and today's figures. Each version below ran once, so small differences mean nothing. No run broke a promise.

## Harborline, run by run

| Figure | Bound | First | Second | Third | Fourth |
|---|---|---|---|---|---|
| On time | 99.99% | **99.983%** | 99.9965% | 99.998% | 99.9997% |
| Late derives | | 4,965 | 1,111 | 637 | 89 |
| Derive p99, ms | 80 | 67 | 67 | 66 | 67 |
| Read p99, ms | 200 | **307** | **204** | 160 | 157 |
| Write p99, ms | 350 | **558** | 267 | 225 | 216 |
| Connect p99, ms | 800 | **1,164** | 594 | 564 | 299 |
| Refused | | 400 | 14 | 4 | 8 |
| Longest pause in writes, s | 2.5 | 0.58 | 0.58 | 0.60 | 0.63 |
| Revocation, s | 10 | | | 0.06 | 0.03 |
| Join, s (the first from the logs, as my probe was broken) | 120 | 51 | 52 | 60 | 65 |
| Recovery, s (the same) | 30 | 18 | 19 | 20 | 21 |

The first was built before the registry carried blocks. The second has carried blocks, "Keep a warm connection in the next
nearest region" and "Refuse early around a partition, and keep terms through a queue". The third has every change
below, and 36 load machines instead of 12. The fourth is [the release candidate](#the-release-candidate). So no column shows one change alone.

In the first three, loading took 202 to 218 s, and restarts 3.2 and 4.8 s. Just after the first loading, nodes held 500 MB at the median and
**779 MB** at worst, against a target of 750; that was never traced. In the third they held 360 to 480 MB, and 650 MB as the sequencer of a flood.

## A partition sent clients the long way round
Nearly all of the first run's late requests fell in the partition of us-west, or just after it.

- Its 13,000 clients dialled abroad within two seconds, and 3,800 derives were late in those two.
- Derive p99 then stood at 140 ms, not 65. Some clients had gone to eu-west. By the code, a client preferred a measured
  region to an unmeasured one, and an overlapping first dial could leave only the far one measured.
- A client that started during the partition waited 300 ms for a lease from one cut-off seed, and 600 ms from the next.

| Option | Verdict |
|---|---|
| Race all regions at the moment of need | Would mend the choice, but add to the storm of handshakes. Not built. |
| A third connection, kept warm in the nearest other region | Built. It had been rejected on one machine for its cost, which is real: the median node went from 1,340 connections to 2,006. Derive p99 in the partition fell to about 70 ms. |
| A node that hears no registry refuses every lease at once | Not built. A leader's election would then send 40,000 clients dialling. |
| It refuses only first leases, after 1 s of silence | Built. Connect p99 fell from 1,164 to 594 ms. |

## Healing hurt more than the partition
For six seconds after the heal, read p99 was 1.8 s, and about 300 requests were refused. The us-west nodes said "serving" at their
first confirm, 20 s behind, so clients came home and their reads waited for the catching up. That took 8 s for 24 MB,
because after each good answer a node again asked its neighbours first, who lacked the same blocks. And those nodes, a third
of the cluster, reported their forwards as stalled, which ended two terms.

Now a node that was cut off refuses until it has caught up, stays with the peer that has blocks, and does not judge the
sequencer meanwhile. In the second run nothing was refused after the heal and no term ended. Catching up took 3 to 6 s.

## BBR
The second run still missed read p99, by 4 ms. Even its quiet seconds had reads of over 200 ms, and I first suspected the registry's
snapshots. Sorting the slow reads by time and region showed seven bursts in 20 s, each about 300 ms long, each on nearly all nodes of
one far region, and never on us-east alone. That points at one TCP connection. These kernels default to BBR, which every
10 s allows four packets in flight for 200 ms, and a replica's link has dozens of small ones in flight.

Fast links now ask for Cubic, or Reno where that is all that the process may choose. In the first 15 to 18 quiet seconds, read p99
went from 158 ms to 98 ms, although the load machines were busier. Bulk links keep the host's choice. Loopback cannot show this
fault, since the lab's proxy adds its delay outside TCP. What it costs: on a lossy path Cubic carries less than BBR. That was not measured.

## Leaving missed requests
When 140 of 200 nodes stopped at once with `leave_on_stop`, 719 requests were refused and 1,013 more were late. A third of the clients
lose all three connections, and then pick from a roster of which 70% is leaving. A draining node still accepts, so
departing links filled the pool. When they closed, each doubled the back-off, up to 511 ms between tries. And the search for a
replacement was spread over 2 s, which is the whole of the drain.

Now a client whose home nodes are all leaving dials at once, keeps one departing link, and backs off four times more slowly
over the roster's nodes. The same run then missed none of 265,000 requests. The alternative was to take a node out of the roster
before it drains. That would add a registry change to every planned restart, and was not built.

## A queue is not a stall
Loading 5 million secrets, with 8,192 writes in flight, ended six terms in its first 30 s, and three once terms started slowly.
Forwards that waited a second in the sequencer's queue counted as stalled, and each new term began with cold links. The limit is now 3 s
for a node whose other forwards are being answered. It stays finite so that a host cannot keep a term by letting a trickle through.
The last loading ended no term.

That was not enough after a power loss of 200 nodes under 5,000 writes a second. Both times two terms ended on stalls, and
writes took 9 s more to reach their full rate. Cutting off us-east, with the leader and the sequencer, looked the same: a pause of 1.4 s,
then seven seconds in which most writes were refused.

I read the cause from the code, without a trace. Each late seat reshuffled the relays, and a far relay's place also moved whenever
the set of prompt seats did. A new relay means a cold link, which makes its region late again. The long waits then halved the
sequencer's window to 128 KiB, below the load. "Let a new relay tree warm up, and keep the window at 1 MiB" changed all three at once.
Refused writes fell from 5,195 to 2,416, and the trouble from eight seconds to five. One term still ends on a stall, so this is only half
mended, and the power loss was not run again.

## A flood of writes collapsed
Loading is a closed loop, and hid this. Offered 25,000 writes a second in an open loop, the cluster kept up for two seconds, and then
answered almost none in time. Each node could hold 2 MiB, so 60 held four seconds of work, while clients give up after two. All of it was sent
again every 700 ms: the sequencer received 123 MB/s.

| Writes answered a second | 25,000 offered | 80,000 offered | Terms ended | Refused afterwards |
|---|---|---|---|---|
| 2 MiB a node | 8,300 | 3,300 | 4 | 2,414 |
| "Take fewer writes while they queue" | 18,000 | 23,700 | 0 | 14 |

A node whose forward has waited 350 ms now holds only its share of 12 MiB, and resends later while others are answered. A fixed
small share would be simpler, but one client's import goes through one node, and would crawl on an idle cluster. The price shows in the first
column: near saturation the limit refuses writes that could have been taken. A share that follows the measured wait might do better.

## Copying is bound by something else
On one machine a copy stopped at 200 MB/s, on the protocol thread. Here six joiners each reached 190 MB/s with that thread 55% busy:
eight pieces in flight, each waiting for its source's confirm, allow little more. With 140 joiners each got 120 MB/s, and the sources
used 2.6 of their 3 cores, half of that outside Kedge. The first 20 s go on records, before any value moves. So checking replies in a job would
have gained nothing here, and was not built. More pieces in flight would speed a few joiners; for a crowd, sources would have to send sealed
values as they lie on disk, and disks have different keys.

## The load machines
With 12 load machines in a network of 218, quiet derive p99 was 20 ms, against 3.8 ms in a network of 84. A tenth of the load gave
3.6 ms in the large network, so I put it down to the load machines' tunnels. But with 36 load machines it was 6 ms in one run and 13 ms in
another, with up to 0.7 of a core stolen from some nodes. These VMs cannot settle a target of 2 ms.

## The release candidate
Four workloads ran again, once each, on "Say that a node's threads share each confirm round". It has
[a quicker first answer](a-new-clients-first-answer.md), [a shorter write](a-shorter-write.md), [a new write queue](too-many-writes.md) and
[shared rounds](one-round-for-all-threads.md). The records now mark requests made before a client's first answer. That confirmed the guess
about Harborline for this build: all 89 late derives are of that kind.

This time a bare TCP echo ran beside the load, on the same machines. Inside a region its p99 was 10 ms in Harborline's quiet seconds, and 12 ms
in those of `one-at-a-time`. Derives had 10 and 13 ms. It was 7 to 14 ms in the seconds before a load began, so most of this noise is the hosts'.
The earlier VMs had shown 1 ms, and up to 2.7 ms, when idle. So the tails below say little about the builds.

| `one-at-a-time`, before → after | Pause in writes, s | Derive p99.9, ms | Late derives | Writes refused |
|---|---|---|---|---|
| One node killed | 0.02 → 0.01 | 10.6 → 38 | 0 → 0 | 0 → 0 |
| One node paused | 0.01 → 0.01 | 10.7 → 39 | 0 → 0 | 0 → 0 |
| One node slowed | 0.01 → 0.01 | 12.1 → 47 | 0 → 0 | 0 → 0 |
| Sequencer killed | 0.49 → 0.67 | 31 → 31 | 0 → 0 | 0 → 0 |
| Leader killed | 0.37 → 0.16 | 21 → 37 | 43 → 3 | 0 → 0 |
| Sequencer stopped | 0.37 → 0.40 | 17 → 35 | 0 → 0 | 0 → 0 |
| Leader stopped | 0.16 → 0.14 | 9 → 47 | 0 → 0 | 0 → 0 |
| us-east cut off (twice before) | 1.37, 1.58 → 1.21 | 80, 80 → 159 | 559, 620 → 444 | 5,195, 2,416 → 854 |
| us-east killed | 1.42 → 0.75 | 80 → 176 | 513 → 1,472 | 1,771 → 154 |

No term ended on a stall any more, and refusals after a region's loss lasted 2 s instead of 5, but for three writes. The last row's derives got worse,
and the run missed its on-time share, 99.989% against 99.99%. Here the guess about new clients does not hold: 1,142 of those
1,472 came from us-east's clients that had leases. The load itself sent some of them up to 100 ms late. I did not run the old build on these hosts, so I
cannot say whether the library or the hosts did it.

On one machine the two builds did alternate (`one-at-a-time.toml --nodes 15 --scale 0.25 --secrets 20000 --clients 4000 --seconds 100`).
The old was 95.9% and 92.4% on time, and the new 97.2% and 98.1%; a full 200 s of the new had 98.8%. That speaks against a worse library, but
weakly: the host withheld 0.6 to 1.7 cores, and the load ran up to 0.7 s late with the new build and 2.7 s with the old. So these runs can't
settle the quiet p99 either.

| No faults, before: p50 / p99 in ms | Derive | Read | Write |
|---|---|---|---|
| us-east | 1.3 / 4.1 | 70.5 / 84 | 79 / 101 |
| us-west | 1.4 / 7.0 | 71.4 / 94 | 143 / 170 |
| eu-west | 1.3 / 6.9 | 86.6 / 100 | 158 / 180 |

Median reads are now 2 to 6 ms slower than that, and median writes 15 to 19 ms. In Harborline's quiet seconds, on the same VMs, writes were 9 to 10 ms slower.
A write crosses many tunnels, each now slower, but that too is a guess. The surge's derive p99 went from 12 to 46 ms, and its median node from 0.4 to 0.5 cores.

The flood answered 20,200 and 21,100 writes a second, against 18,000 and 23,700, and refused 59 afterwards, against 14. Write p99 rose from about 1 s to 1.4 s,
and read p99 from 700 to 820 ms. The earlier flood had 65 nodes and 5 million secrets. The dip just past saturation is smaller, but both
rates are below the peak, and single seconds range from 7,300 to 31,800. The busiest node averaged 0.96 of its 3 cores. I did not trace the swings: the
queue's control, the sequencer's thread and a relay on a starved host are all candidates.
