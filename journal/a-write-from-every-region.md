# One round trip from every region

## Problem
[Carrying](writes-in-one-round-trip.md) gave one round trip from the sequencer. From elsewhere a write went to the sequencer, its
acks came back there, and the verdict went out again: 94, 162 and 175 ms at the median, where light allows 65, 65 and 80. Above
3,000 writes a second the registry stopped carrying, and all paid one more.

When a block reaches the west, the east has long stored it, and so has the registry's leader. All that is needed is in the west
within a few milliseconds. Nobody there was counting.

## The registry's half
| Option | Weakness |
|---|---|
| Replicas send their acks to the writer's node | Every node would need the configuration and the log's positions. Not built |
| Followers commit what they can count, and a confirm waits for all that the leader has *proposed* | A far replica would wait for its own sync of entries that arrive with the leader's answer: a slower read. Not built |
| **The leader offers an entry once it is on its own disk, and a confirm waits for that** | Chosen. The offer trails the entry by one sync, so the follower's sync is done when the answer comes |

The model came first. Without either half of the rule it finds a stale read in 7 or 8 steps. Writing the code showed one more
case: a round may hold an old leader's offer and a new leader's head, so it waits for the later of the two.

Only carried blocks are offered, so an idle registry, or one in a single region, sends nothing more.

## The nodes' half
Acks straight to each writer would grow with the cluster. The relay at which a block enters a region already sees that
region's acks, so it does the counting, and only it follows the replica. It also passes its acks on as soon as they make a
majority, not when all have come, which took the wait for the slowest disk out of the sequencer's own region's writes.

The registry now carries 4 MiB, not 512 KiB. Anchoring by hash alone is still ruled out by a total power loss. A replica
used to rewrite its log after each MiB, and now waits for 32 snapshots' worth.

| Median from east, west, Europe, in ms | Writes | Reads |
|---|---|---|
| 0.1.0, 60 machines | 94, 162, 175 | |
| Simulator, 60 nodes, 1,000 writes a second | 73, 73, 88 | 66, 66, 81 |
| Simulator, 9 nodes, 10,000 a second | 70, 70, 86 | 69, 69, 85 |
| 60 machines, 1,000 a second, one run | 77, 77, 92 | 71, 71, 87 |
| The same at 3,500 | 79, 79, 93 | |
| The same at 10,000 | 93, 91, 106 | |

In a second run the p99 at 3,500 a second was 95, 94 and 108 ms. At 10,000 it was 210 ms, and none was refused.

On those machines the tunnels add about 5 ms to any round trip. Of the 6 ms by which a write is slower than a read, 3 are the
wait for the next block, since 60 nodes make one every 6 ms.

## Plain HTTP's confirm can't overlap
A plain write waits for a confirm before it is forwarded, so it takes two round trips. The confirm is what shows that
the sequencer is not revoked, and a node has no clock that could stand in for it, as a library client's lease does. Sending
the value early under a key that follows the confirm gains nothing, since the key then makes the same trip. Not built. The agent gives plain callers one round trip.
