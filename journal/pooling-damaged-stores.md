# When every store is damaged

## Problem
One altered byte on each of three nodes, each in another block's frame, stopped the cluster for good. Every write was intact on two
disks. But a store whose digest is wrong answers no question about ranges, since the asker would drop its own records where the
source lacks them. So no node had a source, none could sequence, and `recover` waited for a whole state. Altered values already
healed: a value is checked against its record, whoever gives it.

Keys stopped too. A node derived only once it had been able to read in this boot.

## Options
| Option | Why not |
|---|---|
| Fetch the lost blocks | A lost frame of a checkpoint is no block. A block applied late can bring back a key that a later one deleted. And the checkpoint that follows a damaged start forgets where the hole was |
| Take every record that any peer has | It brings back each key whose delete some node lost, and then spreads that |
| A vote on each key | It needs three stores that each lack little. A node that was behind, and jumped, outvotes the only good copy |
| **List the differences, and let the digest choose** | Chosen |

Of two records for one key, the one with the higher version is right. A key that only some nodes have is one yes-or-no question. The
digest is an XOR of the records' hashes, so the answers are the solution of a linear system over GF(2), with no search. Each unknown
uses up one of the digest's 128 bits, and with 128 of them any state would pass. So there are at most 32: keys that the same nodes have share
one unknown, unless there are few enough to go alone. With three nodes that parts lost puts from lost deletes, however many there are.

It keeps nothing on disk and needs no knowledge of what was damaged. The index changes only once the sum is right, so a failed attempt
leaves each node's evidence as it was. One node's success is enough, since the others then repair from it as ever.

## What it does not mend
- A record that is lost everywhere. Reads and writes then wait for a disk that has it, and `recover` has no way to give it up: that would take a
  block whose digest does not follow from its parent's. Keys go on.
- Formats 1 and 2, which have no way to ask an incomplete store.

The simulator's first test of this altered a checkpoint on every node, and failed after an unrelated change. It was a true loss: an index that
small is one frame, so all three had lost the same one.

## The last copy was the registry's
Seed 4772 at 44e0c8a left three nodes refusing for good, with one disk damaged. Two disks were full, so blocks 44 to 57 were on the third and in the
registry, which anchored and carried them as designed. The third's log was then damaged. It could no longer read those blocks back, and told
the others to copy. They jumped to block 56, and all three then lacked the same two values. The registry still carried them, but a node asked only for
blocks above its own. So nothing was lost, the simulator had kept to its budget, and the store had done no wrong.

| Option | Why not |
|---|---|
| Don't jump while the registry has the next block | A node that has just restarted can't tell whether its tip is a fork, and one on a fork must jump. It also changes a path that every catch-up takes |
| **Once data is missing, take it from the carried blocks** | Chosen. It runs only on a node that already refuses, and needs no new message |

This is "fetch the lost blocks" from above, without its danger. Only blocks that lead hash by hash to the applied one are used, and only each key's last effect
in them, so no deleted key comes back. The digest still has the last word. The price is the 3 s that a node waits before it calls data missing.

The trace also showed a node with a full disk asking a neighbour for the same blocks every 3 ms, and dropping each answer. That is not mended.
