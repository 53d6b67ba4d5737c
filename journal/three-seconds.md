# Three seconds after a second region returns

The target: nodes serve within 2 s of the moment that enough servers run, and 99% of requests are on time within 3 s. It is not met, and nothing here is in the product.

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
