# A second region's restart, trip by trip

One region is down, and a second restarts. With witnesses, [the floor](three-seconds.md#the-least-that-the-promises-need) is 11 to 14 round trips. This is what real processes did with them, and what grows with the cluster's size.

I logged every message of nine nodes in the lab, in a development build, with `testing/workloads/late/second-region-restarts.toml` and its like for other pairs. Times are milliseconds since the restart.

## Where the trips go
There are two cases. If the region that ran on has no quorum of voters, the registry starts cold. Otherwise its leader goes on, and bridges a gap. Both traces have 140 ms between the two regions, and five replicas.

| Step | Cold start | Gap | Trips needed |
|---|---|---|---|
| The replicas have met | 461 | 473 | 3, after 45 ms of booting |
| The group is formed, or the gap is proposed | 885 | 566 | 2.5, or 0.5 |
| That is committed | 1,028 | 851 | 1 |
| The restarted nodes have their keys | 1,114 | 1,068 | 1 |
| The witnesses have the note | 1,314 | 1,050 | 1, after the admission's commit |
| That is committed | 1,455 | 1,193 | 1 |
| The term is committed | 1,597 | 1,335 | 1, which could share the last |
| A majority has the first block | 1,903 | 1,498 | 1 |
| Its anchor is committed, and nodes serve | 2,046 | 1,642 | 1 |

A write then takes one more. So with a small store, little is to be had: the cold start took 14.5 trips where these steps need 12.5.

## What grows
| With | What | Measured |
|---|---|---|
| Secrets | A majority needs the restarted nodes, and their stores open only with the keys. That replaces the three rows after the keys | 0.6 s for 400,000 on starved cores. [1.6 s](back-from-an-outage.md) for 5 million in the page cache |
| Apps | A gap's snapshot. Each node also gets the whole view, since a new branch has no history | 71 KB with 2,000 apps; a view of 94 KB with 5,000 |
| Writes | The blocks that the registry carries, which a cold start's log and each restarted node get | 52 to 60 KB at 300 writes a second |
| Clients | Their handshakes with the one region that is left | Not traced: 10,000 clients overloaded the load itself |

The lab's proxies have no TCP window, so those sizes cost nothing here. On a new connection, 71 KB would take about two more trips.

So for a large cluster only two stretches count: up to the keys, and from the open store to the first write.

## What was wasted
| Waste | Seen | Change |
|---|---|---|
| A node dropped the term's first blocks while its store opened, and then fetched them from a peer, which makes a round of its own | With an open of 2.5 s, the anchor was proposed 750 and 510 ms after it, where 210 are needed | It keeps them, and stores them once its disk is checked |
| [The first term was ended](bugs/old-reports-ended-the-first-term.md) just after its first anchor | On separate machines | Reports from before an anchor don't count |
| Nodes register 0.1 s after their boot, before their replica has met any other. So the leader heard of them only at a retry | Two of three nodes checked their disks 320 ms after the third. That run logged no messages, so the cause is inferred from another | A replica without a quorum tells each that it meets |
| The first block went to a relay to which nobody had dialled, since no new boot had yet answered a ping | 306 ms for one trip | It takes a link that is being dialled |
| A newcomer's entries waited for its snapshot's ack | 285 ms for one trip | They follow it at once |
| A far replica said first that it was ready, and the pings then slowed down | A node made its checks across the ocean for 0.6 s, at 280 ms each | The pings stay quick for a second |

## What it gained
The simulator's mean of eight seeds, until every node has taken a write, before and after the first, fourth and fifth change. With an open of 3 s, that is taken off.

| Down, then restarted | Five replicas | Three | Five, slow open | Three, slow open |
|---|---|---|---|---|
| us-east, us-west | 1,731, 1,731 | 1,731, 1,731 | 1,712, 1,418 | 1,706, 1,393 |
| us-east, eu-west | 1,550, 1,575 | 1,800, 1,800 | 1,756, 1,412 | 1,775, 1,650 |
| us-west, us-east | 1,181, 1,181 | 1,206, 1,212 | 1,206, 968 | 1,175, 950 |
| us-west, eu-west | 1,175, 1,137 | 1,081, 1,081 | 1,206, 1,031 | 1,162, 956 |
| eu-west, us-east | 1,006, 1,006 | 1,000, 1,000 | 1,000, 793 | 1,031, 800 |
| eu-west, us-west | 1,025, 1,025 | 1,037, 1,037 | 1,206, 918 | 1,081, 918 |

So keeping the blocks gains 0.13 to 0.34 s, and the other two show nothing there. The choice of the relay has no test of its own.

Real processes with 1,000 secrets, for the same two builds, until the last node served. There was one run of each, not alternated, on a busy machine.

| Down, then restarted | Five replicas | Three |
|---|---|---|
| us-east, us-west | 1,801, 1,809 | 1,789, 1,814 |
| us-east, eu-west | 1,765, 1,770 | 2,102, 1,751 |
| us-west, us-east | 1,069, 1,067 | 1,234, 1,076 |
| us-west, eu-west | 1,288, 1,117 | 1,227, 1,282 |
| eu-west, us-east | 911, 901 | 1,021, 917 |
| eu-west, us-west | 1,024, 1,051 | 1,027, 1,068 |

That is 12.5 to 13 trips at 140 ms, and no gain beyond the noise, except that the slow runs are fewer. In the second row the snapshot's change brought the keys from 1,068 to about 930 ms, and the late registrations then took that back.
The other three changes have tests that fail without them, and were not timed. Nor was a slow open on real processes after the changes.

## What stays
- **The term's own commit.** The term could follow the witnesses' confirmation in the same commit, for one trip. A gap that is proposed just before would void the confirmation, so the leader would have to check for that. It gains nothing once a store takes 0.3 s to open, and was not tried.
- **Two coordinators.** Slots start 40 ms apart, which is less than a far one's request takes. One run lost 70 ms to that. In another the claim waited a trip, by reading because the worse log had won. A longer stagger would cost every cold start whose first slot can't reach all. Not tried.
- **The first block could leave with the admission,** two trips sooner. Nodes would then store a term that the witnesses have not heard of. That needs an argument about recoveries, and gains nothing with a large store. Not tried.
- **Reading the store's files before the keys come** could hide a second of a cold disk. The lab's disks are in memory, so I could not measure it.
- **The region that ran on** gives derives under its leases for 8 s, and 2 of 3,582 were late. It can give no read: without a quorum it can't tell this from a cut. Reads and writes were on time again within 0.3 s of the first anchor, with 90 clients.
