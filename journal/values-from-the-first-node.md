# Values from the first node

## Problem
Every value goes to the sequencer and out again, and above 20 MB a second that takes [stripes](striping.md). The plan was for the node that takes a write to seal
and spread its value once, for the sequencer to order only names, conditions and hashes, and for stripes to go.

## Options
| Option | |
|---|---|
| Values and blocks are stored apart, and the sequencer orders hashes of values that it may not have | Argued. A block could be anchored that nobody can fill. Acks, carrying, replay, compaction and catch-up would each need a rule for that. And the sequencer stores every value anyway, so it receives no less |
| One seal for all nodes, stored as it comes | Argued. Sealing took about 5 µs of a write's 78, over five nodes, and is on no protocol thread now. One key for every disk would undo each node's own, and tie what is stored to the master secret's generations |
| **Parcels and outlines** | Built in 5890efd, and removed in 2f1a417 |

The first node sent its forward as ever, and the same values as a *parcel* down a tree of its own. The sequencer sent a block's *outline*, with a hash in each
value's place. A node filled that in, checked the body's hash, and had the very block that it would have been sent. So an ack, the store and catch-up stayed as they were.
A parcel left under the same view as its forward, so no revoked node got one.

If the first node dies with a parcel half spread, the sequencer either lacks the write, which then is in no block, or has the value. A node without it has a gap,
acknowledges nothing, and fetches the whole block. That commit has a scripted test of this. With every value in a parcel, 400 of the simulator's seeds passed.

## Numbers
`kedge-sim scale 60 --writes-a-second 30000`: three regions, 1 KB, one run each. The simulator counts bytes and messages, and no CPU time. Only a batch of 4 KiB became a parcel.

| Each second | Stripes | Parcels, gathered for up to 10 ms | For up to 40 ms |
|---|---|---|---|
| The sequencer sends, MB | 38 | 100 | 26 |
| The busiest node sends, MB | 96 | 117 | 71 |
| The median node receives, messages | 459 | 2,564 | 2,526 |
| The sequencer receives, messages | 11,098 | 10,812 | 3,068 |

A node takes only 500 writes a second there. In 10 ms it gathers too few, so most values stayed in the blocks, on one tree. Gathering longer spreads the bytes a
quarter better than stripes do, but every write waits for it, and every node handles five times the messages. The fall in the sequencer's messages comes from the
gathering, not from the parcels.

On 5 nodes on one machine, three alternating runs of `kedge-lab compare`, in thousands:

| | 384 in flight | 4,096 in flight | For each CPU-second |
|---|---|---|---|
| Whole blocks | 42, 40, 43 | 93, 91, 91 | 13.3, 13.3, 13.6 |
| Parcels | 42, 42, 44 | 98, 95, 98 | 12.6, 12.1, 12.8 |

That is 7% more at saturation for 6% more CPU on each write, where we had hoped for twice as many. The values were already off the thread that is the limit.

## Why stripes stay
With stripes the sequencer already receives and sends each value once. What limited 60 machines last was every node's own CPU, to which parcels add. They also open links between
nearly all pairs of nodes, and make each block wait for the slowest of 60 trees. And with ten versions an outline is a quarter of its block, which on one tree would
soon need stripes again.

Neither build ran on 60 separate machines, since none were to be had. That run could still overturn this. So a block travels in as many ways as before.

## Stripes in turn
Each stripe drew its relays at random, and entered a far region through a node to which a link was already warm. Among 15 nodes the same one was often drawn for
four stripes, and the simulator's busiest node sent from 1,700 to 3,700 bytes a write, by the luck of the commit. Now a region's seats stand in one circle, and each
stripe starts further round it. The price is a new link for most stripes when a heavy load begins, for which a gap already gets 500 ms. That has not run on separate machines.
