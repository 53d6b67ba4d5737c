# Three seconds after a second region returns

The target: nodes serve within 2 s of the moment that enough servers run, and 99% of requests are on time within 3 s. With witnesses the simulator [now meets the first half](#overlapping-the-steps), and real processes come close. The next two sections are from before that.

## Where the time goes
`region-then-region.toml` and its like for three replicas, at commit 1dd3b341, which called no roll. There was one run for each ordered pair of regions, and the times are from the servers' logs.
The machine had a load of 60 to 130 on 32 cores, so they are upper bounds.

| Since the restart | Seconds | Round trips on the way |
|---|---|---|
| The replicas have met | 0.2 to 0.7 | Attestation, TCP, TLS and a greeting |
| One leads | 0.5 to 1.4 | Promise, ask again, first commit |
| The first term is granted | 0.6 to 1.6 | The branch, and the nodes' reports |
| The restarted nodes have checked their disks | 0.9 to 2.0 | Their seats, a quorum check, their keys |
| The last node serves | 1.5 to 2.6, or 2.4 to 3.2 if the first term was ended | Dials to the new boots, a block, its anchor |

No stage stands out. With 140 ms between the two regions that run, about 14 round trips in a row are 2 s by themselves. The simulator takes 0.95 to 2.25 s. So the target needs stages that overlap, and not shorter timers.

In three of the six runs with three replicas, the registry ended the first term as cut off, about half a second after it began. By reading, its sequencer had no links yet to the nodes that had just restarted.
A draft gives it a second from each new boot. That changed none of the simulator's twelve times, and the machine was too busy to measure it on real processes.

## Derives that were late while leases ran
For the 6 s after the second region went, 10 to 40% of derives were late in most seconds, although one region's nodes gave keys.

| Cause | Evidence |
|---|---|
| Clients with no link to the last region are slow to dial it. By reading, they wait longer the more of their links are silent | In the simulated fleet, 65% are on time when two regions go, and 99% when one does |
| A node without a majority refuses pings after about 1.2 s, while it still derives. The client then spends credit on each derive there, and its failing renewals have used that up | Clients of the last region itself were late from 1.5 s on. A draft that keeps a refused ping apart from a refused derive takes the simulated fleet from 98.8% to 99.6% with one region gone, and from 65% to 68% with two |

I first took the second for the main cause. No test had shown either, since the simulated fleet's nodes refuse everything as soon as the registry is down.
Both drafts and their tests are in commit a29d4c7d, with switches for measuring that must go.
The second draft has since landed, and a crowd's session in each region has ended the first cause: [99.97%](noise-and-queues.md#what-changed) are on time in the simulated fleet, if the last region has room.

## Overlapping the steps
Witnesses let this case serve with no excuse, but put four more round trips in the row: a claim, its commit, a note and its commit.

### The least that the promises need
| Step | Round trips | Why it can't go |
|---|---|---|
| TCP, TLS, a greeting and a report | 3 to 4 | The replica is attested first |
| Promise, and ask again | 2 | All promises are held at one moment |
| The branch's commit, beside the claim | 1 | |
| The admission's commit, beside the new seats | 1 | Old disks may have forgotten a revocation |
| A round for the keys, and one to check the log | 2 | The log opens only with the keys, and its round must begin after it was read |
| The blocks that the power cut took | 0 to 2 | Their source makes a round of its own |
| A block, and its anchor | 2 | |

That is 11 to 14, or 1.5 to 2.0 s at 140 ms, before any process has read a file. The note, its commit and the term now run beside the last three rows but one.

### What changed
The simulator's time until each node has taken a *write*, for the twelve orders of two regions among three or five replicas. Each row has one run of each order, and includes the rows above. The changes within a row were not timed apart.

| Change | Seconds |
|---|---|
| With witnesses, as they came | 1.25 to 2.75 |
| A guest's snapshot leaves without a probe | 1.25 to 2.7 |
| The claim leaves with the branch's entry. Nodes get their keys once it is admitted. No step waits for a tick. A node forgives the replica that held its question. It fetches from those that have run on. The first term has a second to anchor | 1.1 to 2.1 |
| The branch really joins the first commit. Nodes answer the roll at once, and are told when the probation ends | 0.95 to 1.85 |

### On real processes
`region-then-region.toml` and its like for three replicas, with witnesses that lose power with their regions. A debug build, with one run of each order. The figure is the lab's pause of writes, in seconds, whose bound is 3.
Four clusters shared six cores, on a machine with a load of over 100.

| Down, then restarted | Five replicas | Three |
|---|---|---|
| us-east, us-west | **3.50** | **3.63** |
| us-east, eu-west | 2.95 | 2.94 |
| us-west, us-east | 2.11 | 2.20 |
| us-west, eu-west | 2.09 | 2.12 |
| eu-west, us-east | 2.23 | 1.87 |
| eu-west, us-west | 1.73 | 1.48 |

The first row has 140 ms between the regions that are left. I ran it once more, with two clusters on those cores and a load of about 35. Writes paused for 2.18 and 2.08 s, and the last node served after 2.09 and 1.94 s.
So 2 s is about reached there, and only on a calm machine. No release build was timed, and no run broke a promise.

A write's cost was timed only once, under that load of over 100, at 100 writes a second. The medians were 114 ms with witnesses and 117 without across three regions, and 48 and 53 in one. The machine's noise is larger than the 5% in question, so that settles nothing.

### What went wrong
- **The branch missed the first commit.** The coordinator sent its empty entry at once, and Raft then holds all else until that is answered.
- **Nodes asked the dead.** I had them pass over peers that had just restarted, which left the region that was down as a first choice. A tail is asked for only once in 5 s, so one real run paused for 6.5 s. They now ask in the sequencer's region. And with witnesses no tail is proposed again at all.
- **Haste without witnesses lost a race.** A revoked node that alone remembered its restoration objected 0.8 s after the restart. The cluster had by then gone on, which took an accepted loss to mend. No old disk names such a node, so nothing waits for it, and only the cold start's slowness had hidden that. So the branch joins the first commit only with witnesses.
- That first version also drew one more random number in every election. Six more set scenes of the simulator then failed, most of them in `dropping`, and passed again without that draw. Two were the oracle's complaints under replicas that had gone back, and in two a slot was not dropped within 5 s. [None was the draft's fault](bugs/seven-scenes-and-another-deal.md), and one shows a bug.
