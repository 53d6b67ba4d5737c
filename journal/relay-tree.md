# The relay tree

## Problem
At 200 nodes, a sequencer that sends each block to everyone sends 200 bytes for each byte written, two thirds of them
across regions, and hears 200 acks a block. The busiest node's traffic should not grow with the cluster.

## Options
| Option | Busiest node, per block | Weakness |
|---|---|---|
| Star | n − 1 copies | Grows with the cluster |
| A tree that each node computes from the view | 4 copies | Nodes disagree while the view changes, and the view doesn't know who is slow |
| Gossip | about log n copies, some twice | No path for acks to merge on |
| **A tree that the message carries** | 4 copies | Two bitmaps a message: 50 bytes at 200 nodes |

The counts follow from the shapes; only the last was built. [The simulator](../docs/evidence/simulator.md) measures it.

## How it works, and why
Each message names the seats that its receiver must reach, and the receiver splits them again. Relays keep no state that
could disagree, and the sequencer can change the tree between any two blocks.

Healing has no protocol of its own. The sequencer already sees everyone's acks, so it knows who is late, and late seats
become leaves. When a relay dies, its whole subtree turns late, gets the next block from someone else, sees the gap,
fetches it, and is prompt again. A seat is late after 250 ms, or three times a quorum's wait if that is more: a fixed
limit would turn every seat late under overload, and the tree into a star just when that hurts most.

A new sequencer inherits the prompt set from the last message that it saw, less its predecessor. Starting with a star
was simpler, but the first blocks of a term carry the backlog of the outage.

A relay passes acks up when all prompt seats below it have answered, or after 5 ms. Acks are cumulative, so a lost one
needs no retry.

## Collapse at 200 nodes
The first run of 200 nodes on one overloaded machine took 100 s for a burst of 2,000 writes, and each node stored 50 MB for
2 MB of data. A term's first blocks carried the whole backlog, took longer than the registry waits for an anchor, and were
sent again by the next sequencer: 60 terms in a minute. Part of the cause was the registry's ([ending a term](ending-a-term.md)).
Four things in the node fed it, and all were changed together, so their shares are not known:

- The flight began at 32 MiB. It then began at 512 KiB ([since raised](running-at-scale.md)). It doubles while blocks land within 450 ms, and halves when they don't.
- When everyone was late, everyone became a leaf. The best quarter now go on relaying, but for 2 s only: without that limit,
  live nodes below dead relays look as prompt as the dead, and the tree never heals.
- On a stall the sequencer sent its last block again, up to 1 MiB. An empty one shows the gap just as well.
- A node with a gap asked another peer for 4 MiB every 350 ms. Each unanswered question now doubles the wait.
