# A deaf leader's floor

## Problem
At 258fb042 a registry leader that stopped hearing stalled reads and writes for 1.4 to 1.5 s. The target was 0.8 s, and the floor is the stall of a dead one. [Holding back its heartbeats](bugs/a-deaf-leader-kept-its-followers.md) had since been built, and not timed.

## Figures
`late/deaf-leader.toml` is `regions/deaf-leader.toml` with fewer clients and more writes: five replicas, three regions, an MTU of 1,500. Release builds took turns on seven cores, with seeds 11 to 13. The dead leader is cut off both ways. Times are in ms, and the p99 is of the two seconds after the fault.

| | Pause in writes | Reads' p99 | Writes' p99 |
|---|---|---|---|
| 258fb042 | 1,377, 1,292, 1,641 | 1,569, 1,552, 1,663 | 1,570, 1,554, 1,701 |
| 24be47ac | 660, 617, 699 | 768, 814, 756 | 789, 835, 818 |
| The same, with a dead leader | 411, 358, 416 | 522, 521, 503 | 552, 528, 537 |

So the pause meets the target, and the slowest requests are at it. With the lab's proxies in place of the rig, where a deaf host's TCP goes on sending, one run of a development build had 682, 836 and 822.

## What stands in the way
The 250 to 300 ms over a dead leader are the time that it takes to notice. After that it is silent, and all goes as for a dead one.

| Option | Verdict |
|---|---|
| Notice sooner, or sooner if nobody at all is heard | A host whose network stalls for that long would lose the lead, and today it keeps it |
| Tell the followers, so that they skip their own time-out | That time-out is the second half of the same patience. A leader that hears again within it stays |
| Hold the pre-vote meanwhile, and vote at the same moment as today | The pre-vote already starts early by its own round trip |

A deafness of about 560 ms is borne, and the vote, the commit and a quorum check take 65 ms each after it. That makes 755 ms. Only less patience would be quicker, so nothing was changed.
