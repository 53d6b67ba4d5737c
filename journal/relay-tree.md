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

The counts follow from the shapes; only the last was built. [The simulator](../docs/simulator.md) measures it.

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
