# The seconds after a fault, against 0.7.0

Release builds of 258fb042 and of 9806368c took turns on an otherwise idle machine of 32 cores, three times each, on seeds 701 to 703. Three workloads ran at once, on ten or eleven cores each. The earlier build got the later rig, with its MTU of 1,500.
The workloads are in `testing/workloads/late`. A p99 is of the two seconds after the fault, and 2,000 means no answer. Every run is given, and the lab's checker found no promise broken.

| | 258fb042 | 9806368c | Floor | Target | |
|---|---|---|---|---|---|
| `backlog-after-a-takeover`: writes' p99 in ms, when the sequencer is killed | 1,836, 2,000, 1,936 | 788, 780, 768 | 420 | 840 | [Met](a-backlog-on-a-cold-link.md) |
| When the leader's region is | 1,540, 1,784, 1,766 | 888, 971, 940 | 700 | 1,050 | Met |
| `backlog-after-silence`: when the sequencer falls silent | 2,000, 2,000, 2,000 | 1,555, 1,818, 2,000 | 1,260 at today's patience | 840 | Missed |
| When the leader's region does | 1,470, 1,630, 1,991 | 1,114, 1,081, 1,117 | 700 | 1,050 | Missed |
| `deaf-leader`: the pause in writes, ms | 1,408, 1,334, 1,769 | 656, 546, 689 | A dead one's, about 400 | 800 | [Met](a-deaf-leaders-floor.md) |
| `crowd-cut-off`: reads' p99, ms; late derives | 754, 754, 754; none | 404, 404, 404; none | About 150 after noticing | 0.6.0's 285 to 419 | [Met](a-reads-first-hedge.md) |
| `sick-then-lost`: derives held for 1 s; all late requests | 0, 2, 0; 2, 10, 4 | 0, 0, 0; 1, 3, 2 | 0 | 0 | [Met](mistimed-spares.md), but the earlier build seldom showed it |
| `new-clients-region-down`: first keys over 250 ms, of about 290 | 30, 39, 32 | 2, 5, 7 | 0 | 0 | [Missed](first-keys-while-a-region-is-down.md) |
| Those from 2 s after the region's loss | 27, 35, 23 | 0, 0, 0 | 0 | 0 | Met |
| `second-region-restarts`: the pause in writes in ms, with 1 s of downtime | 2,656, 2,935, 2,820 | 2,500, 2,875, 2,817 | 2,540 to 2,960 | The floor | [At it, as before](a-second-region-trip-by-trip.md) |
| Its derives that waited about 1 s | 0, 0, 0 | **4, 7, 0** | 0 | | Worse, and not traced |

Later commits mended testers' finds in the takeover and in the openings. These runs were not repeated on them.

## A killed or frozen region, where packets are the limit
This rig has a network namespace for each host, and 3,840 packets a second for each node. The target is 14 late requests of about 250,000.

| Late requests | 258fb042 | The later build |
|---|---|---|
| **Alone on 32 cores,** at d30d4337 and on seeds 801 to 803: killed | 666, 741, 673 | 5, 7, 5 |
| Frozen | 673, 713, 619 | 4, 10, 3 |
| On eleven or ten cores, beside the other runs: killed | 6,987, 10,219, 6,761 | **23,049, 31,205, 31,153** |
| Frozen | 13,459, 14,023, 14,043 | **30,835, 34,355, 30,103** |
| Of those six, the settled clients' before the fault | 89 to 2,295 | **5,884 to 10,606** |

So the target is met. But on few cores the rig's switch [waits for one](mistimed-spares.md#why-the-rigs-differed), so the whole network pauses now and then. I infer that this happened here, since 258fb042 has about 700 late with room. **In such a network the later build is two to four times worse,** even without a fault. The likeliest cause is that its clients hedge sooner and hold back less, which fills the queues that a pause has left. That is not traced.
I kept the change, since [on real machines](where-the-time-goes.md#the-fourth-table) it has a quarter of the late requests when a region is lost.
