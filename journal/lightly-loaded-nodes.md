# Lightly loaded nodes, and a far read's wait

## The problem
At Harborline's 60 nodes a request cost the servers over 200 µs, against 50 on three busy nodes. And a busy fleet's read across regions took 1.2 round trips, since it waited for [a beat](a-fleets-request.md) of 16 ms.

| Aim, against 0.6.0 | |
|---|---|
| CPU for a request, at 2,500 a second on each node across regions | Half |
| The same with 2,000 clients a node, in one region | 0.7 |
| The median read across regions, with 2,000 clients a node | 1.1 round trips, for no more CPU |

## The result
**All three were missed,** the first and the last not by much. These are three runs of each build, in turn, on an idle machine of 32 cores. The later build, d186f14a, has other changes too. The last two clusters ran side by side.

| | 0.6.0 | Now | Ratio |
|---|---|---|---|
| 12 nodes at 30,000 a second, cores | 8.06, 8.13, 8.29 | 4.97, 5.14, 5.36 | 0.63 |
| Their median read and write, ms | 77 to 80; 85 to 88 | 72 to 73; 89 to 91 | |
| 3 nodes with 6,000 clients across regions, cores | 2.66, 2.66, 2.66 | 2.43, 2.53, 2.54 | 0.95 |
| Their median read, ms | 80.8, 80.6, 80.6 | 73.2, 73.1, 73.5 | 1.13 round trips |
| The same in one region, µs a request | 50.5, 54.7, 53.7 | 59.3, 61.8, 62.3 | **1.15** |

The changes here should not act on the last row, and its cause was not found. With half the clients, two pairs side by side gave 1.07 and 1.13, at about the same numbers of wake-ups, messages and syncs.
Both the client threads and the replicas' were dearer, so it is no one path. But two builds that should cost the same differed by 12% in that rig too, and one pair of profiles showed nothing. In one more pair, 352840a4, which has none of these changes, already cost 1.19. [Later profiles](the-rig-at-0.7.0.md#a-requests-cost) found next to no difference.

A third of the reads are Europe's, so the median is the Americans' third quartile: 65 ms, 3.4 of the beat, and about 4.5 in the lab's proxies and the servers. A beat at every glance would give 71.5, for twice the rounds.

## Where it goes
Of 0.6.0's 8.1 cores, client threads had 43%, nodes' protocol 19%, their syncs 14%, replicas' protocol 17% and their syncs 3%.

The profile is flat. On the protocols' threads no function of Kedge's has 0.3%, and the scheduler and its locks have 29%. A replica spends 70 µs on each wake-up, to handle one small message. So the cost is the number of wake-ups.
A node at this rate was just short of *busy*. It read its socket every millisecond, began a round for nearly each read, and sent each write on alone. So each write was a block, which costs every node three syncs.

**The limit.** A bare UDP server takes 8 µs a request. What is fixed for a node is set by the waits that one accepts:

| For each node and second | With these waits | Costs, estimated |
|---|---|---|
| 437 looks at the socket | 1 ms for a derive | About 20 ms |
| 140 rounds, each with four wake-ups at the node | 2 ms for a read | About 30 ms, and as much at the replicas |
| 47 blocks | 10 ms for a write | About 30 ms |

That is 44 µs a request, and 25 more for the request itself. So a quarter of 0.6.0's 270 µs is the limit at these waits, and only if every beat makes one block and one round.

## Each change by itself
Three nodes at 2,200 requests a second each, with 250 writes a second in all, as a large cluster has. One run each, on six cores of a busy machine, whose speed drifts by a tenth. Trust the counts. Each row includes those above it.

| | Cores | Replicas' messages a second | Nodes' syncs | Median derive, read and write, ms |
|---|---|---|---|---|
| Before | 2.07 | 10,956 | 1,403 | 1.8, 77, 79 |
| A leased derive without a task (not kept) | 2.18 | 12,833 | 1,716 | 1.6, 75, 77 |
| Busy from 1,500 a second, not 2,500 | 1.66 | 8,888 | 1,100 | 2.3, 83, 91 |
| Far nodes' writes leave early | 1.60 | 7,236 | 772 | 2.1, 82, 89 |
| A read beat of 4.6 ms | 1.89 | 8,538 | 688 | 2.4, 76, 92 |
| Far rounds ask the last quorum (not kept) | 1.75 | 7,412 | 623 | 2.2, 74, 93 |
| One replica for a region's nodes (not kept) | 1.78 | 7,606 | 806 | 2.5, 77, 92 |

**The price is a write's wait,** 13 ms more at such a node, as busy nodes already paid. A write has 2 s, and each block costs every server.

**Writes that leave early.** A beat's writes reached the sequencer at three moments, and made three blocks. Now a far node's beat comes half its round trip sooner. The syncs suggest about 80 blocks a second and not 47, so a volley still often makes two.

**The read beat** gives back much of the CPU that the others saved. It was kept since waits rank above CPU, and without it these nodes' reads would be slower than before. Within one region it stays at 16 ms.

**A derive without a task** was expected to save 15 to 20%. With 2,000 clients on one node, in four pairs of runs side by side, a request cost 46.7, 42.4, 45.4 and 44.4 µs with it, and 46.1, 44.3, 44.6 and 45.7 without. That is 1%.
The task and its line are about 3% of a client thread. The kernel has 58%, of which sending is half, and the rest is cold memory in dozens of functions. It would have needed a second form of fair shares, for nothing. So the aim of 0.7 is missed.

**Asking only the last quorum** saves an eighth of the replicas' messages. But when a member of that quorum stalls, a read waits up to 20 ms for the next round that asks everyone. With throttled servers the slowest read in Europe took 162 ms, and a test allows 154.

The switches are in commit b5de6a35, and the thrifty rounds in 20528062.

## A run that said nothing
The first comparison ran three clusters side by side on an idle machine, with a load process for each 4,000 to 5,000 requests a second. The load lagged, medians were tens of milliseconds, and volleys were smeared over whole beats. Use a process for each 2,000.
