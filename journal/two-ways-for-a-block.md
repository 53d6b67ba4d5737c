# Two ways for a block

Follows [one round trip from every region](a-write-from-every-region.md) and [stripes](striping.md).

## Problem
A block travelled in four ways: carried nearby, carried with hubs, not carried, and striped. On 60 machines 0.2.0's median went from 116 ms at
10,000 writes a second to over 300 at 20,000. The simulator showed no such cliff, because its links were always open and at full speed.

So the first step was `kedge-sim ramp`, whose connections shake hands, start slowly and hold 2 MB in flight. It counts no CPU time. It showed two causes:

- A block that is not carried cost a far region three round trips. Hubs and early commits served only carried blocks.
- The stripes began on twelve cold connections across the oceans, and every later block waited for the slowest. On 60 nodes one second had 7,400 of 20,000 writes.

## Options
| Option | |
|---|---|
| Carry at any rate | Argued. The leader would send 260 MB a second, on the connections that confirms use |
| Anchor a hash before its block is stored | Argued [before](writes-in-one-round-trip.md). After a power loss, "never stored" looks like "rolled back". So a heavy load's floor is two round trips |
| Stripes at every load, so that they are always warm | Argued. Nearly every node would be a relay, so any death would hold up a subtree |
| One more tree for each 10 MB a second | Built in 33ab5d7. Each step waited for its own warming, the usual tree kept a share, and the busiest node sent 4.0 KB a write. At 50,000 a second on 60 nodes the median was 270 to 390 ms in the first two seconds |
| **One switch: light or heavy** | Chosen. Light is the usual tree and carried. Heavy is the stripes, and anchored once stored |

Hubs now count every block, and the registry offers an anchor of new writes as it does a carried block. The model of early commits is about any
entry, so it did not change. After the switch, the new trees get 2 MB of copies for seven round trips while the old still do the work.
Inside one region the way is the same, with no hub and a smaller limit on what is carried. Fosters stay, as the repair for a cut.

| Simulator, 60 nodes; median from east, west, Europe in ms | 3,500 a second | 10,000 | 20,000 | 50,000 |
|---|---|---|---|---|
| Before | 75, 74, 89 | 83, 81, 96 | 652, 559, 882 | 1,009, 1,218, 1,152, with 31,000 written |
| After | 73, 73, 88 | 74, 73, 88 | 142, 143, 157 | 160, 159, 175 |

Those are the last second of one or two at each rate, one seed. On 15 nodes the old code recovered, to 155, 223 and 237 ms at 50,000.
The gain at 10,000 is from smaller blocks, since each relay has a block whole before it passes it on.

## On real processes
Nine nodes in three regions on one busy machine, with their folders in memory, so no sync waits for a disk. `write-saturation.toml` with phases of 4 s, two alternating runs. The new build
also has a cheaper sequencer and other changes.

| Median from east, west, Europe; p99. In ms | 20,000 a second | 50,000 | 70,000 |
|---|---|---|---|
| 74ef6f2 | 142, 207, 223; 236 | 207, 279, 294; 361 | 570, 631, 680; 18,000 late |
| | 143, 208, 223; 235 | 163, 230, 246; 271 | 301, 368, 383; 602 |
| 97132fe | 145, 145, 160; 171 | 158, 159, 175; 199 | 190, 191, 208; 288 |
| | 145, 145, 161; 173 | 173, 176, 192; 233 | 229, 230, 249; 392 |

In three runs of `write-waits.toml` the medians at 3,500 a second were 70 to 71, 70 and 85 to 86 ms, and the p99 was 93 to 94.

## On 60 machines
Three cores each, with tunnels whose cost is for each packet; one run of each build. At 10,000 writes a second the median was 123 ms, against 234 for 0.2.0 on the same machines. The limit is the
sequencer's protocol thread, at about 33 µs a write with 2,000 apps, so 50,000 a second is out of reach there whatever the trees do. Fewer messages under a heavy load helped a little:

| Under a heavy load | Thousands written, at 35, 50 and 70 thousand offered |
|---|---|
| A block every 2 ms, and forwards at once | 22 to 30 |
| **Every 6 ms, and forwards gather for 10** | 34, 28, 34 |
| Every 18 ms, and for 20 | 29, 22, 30 |

In the simulator, which counts no CPU time, that raises the median at 50,000 a second from 160 to 200 ms. Under a light load a write took 15 ms more than a read: six more hops of
1.3 ms inside the regions, a sync, and 3 ms for its block. A wider tree for verdicts would save two of those hops, and make the busiest node's traffic grow with the cluster. Not built.

## Wrong guesses
- **A hub may drop the sequencer's verdict once it has given its own.** That verdict also brings the credit. Under stripes nothing else did, so far regions
  kept an old window, and their writes waited over a second.
- **The rate alone can say when a load is light again.** The second round trip halves what an unchanged window lets through. I took that rule out, and put it back.
- **A slow first second was the warming's fault.** Five or nine round trips, and half the copies, changed nothing. The window shrank under a steady load until nodes held writes back,
  grew, and shrank again, so a rise met it at any size from 2 to 10 MB. It now stops at four times what is in use.

## A term's first second
On 60 machines, losing the leader's region paused writes for 1.4 s, twice the simulator's figure. With cold connections the simulator agreed, and showed a second stall. The backlog
takes about five round trips of 140 ms to cross a connection that has been idle. Meanwhile the far region turned late, and then changed relays twice, each time onto a new connection.
A region now keeps its first relay for 900 ms, or until any ack comes from it. At 1,000 writes a second the backlog is gone 2.0 s after the cut, where it took 2.5 to 3.
The first pause is unchanged. Starting a term with blocks of 8 KB that grow did not shorten it, and was not kept.

## On one machine
A trace of system calls shows a lone write's way: two wake-ups to the node's protocol, one to the sequencer, the registry's leader, a follower and its log's thread, a sync,
and six back. The sync is about a third. Each message is a system call of some 30 µs, and both the block for the registry and the registry's notice left fifth. They now leave first.
A replica's small records overwrite zeros, so that a sync need not write the inode. [That](a-shorter-write.md) had gained nothing in the rate, which was the wrong row to judge it by.

Switches in one build, three runs of 1 s on a quiet 32-core machine, 5 nodes:

| | A lone write's median, ms | 384 in flight, thousands a second | For each CPU-second |
|---|---|---|---|
| etcd 3.5.16 | 1.81, 2.01, 1.84 | 27, 26, 27 | 2.1, 2.0, 2.1 |
| As it was | 2.08, 2.02, 1.92 | 49, 48, 51 | 8.3, 8.7, 9.3 |
| Those two messages first | 1.97, 1.98, 1.88 | | |
| **And zeros** | 2.00, 1.64, 1.84 | 49, 49, 49 | 8.6, 9.0, 8.5 |
| And the registry carries up to 1 MB | | 42, 42, 41 | 6.8, 7.0, 6.8 |
| And no wait between blocks | | 56, 54, 56 | 7.6, 7.7, 7.8 |
| And a block for each 48 KB | | 49, 53, 54 | 7.6, 8.0, 8.0 |
| And a block as soon as the last is stored | | 50, 50, 49 | 8.8, 9.1, 8.8 |

So the timers are an eighth of that row's wait, and are paid back in CPU time. On 15 nodes, relays that pass acks up at once gave 32, 35 and 34 thousand against 30, 32 and 32, but acks
that don't merge grow with the cluster. The p99 there was 25, 17 and 17 ms.
