# One app's flood of writes

Follows [too many writes](too-many-writes.md).

## Problem
The sequencer takes apps in turn, and nodes refuse the greediest first. Yet on 60 nodes, one app's 37,000 writes a second raised
the others' p99 from 104 ms to 525 for reads, and from 113 to 717 for writes. Turns decide who is next into a block, but the
queue is behind that point: blocks in flight, links and disks. Reads wait for the head, so they wait for it too. With values of
64 KiB, 401 of the others' writes were refused, because the room shrank below what the flood already held.

## Options
| Option | |
|---|---|
| A default rate, such as 5 MB a second | Argued. It slows an import that harms nobody, and is too high for a small cluster |
| A window for each app at the sequencer | Argued. The excess still crosses regions, and waits on the one thread that all writes need |
| A window for each app at each node | Argued. One write of 64 KiB from each of 60 nodes is already 38 MB a second |
| **A rate at each node, which follows the waits there** | As background transfers yield to other traffic. It applies only to an app that writes more than all the rest |

In a model of one node's part of the cluster, a tenfold flood gets over three quarters of the capacity, and no wait doubles. Runs on
one busy machine were too noisy to rank it: with large values the others' p99 for writes fell from 505 to 155 ms, and with small
ones it rose, as did that of derives, which pacing does not touch. In the worst run the others were 93% on time, while the load
generator itself ran 234 ms late. With large values the flood kept only a tenth to a seventh of its unpaced rate.

## What I got wrong
The first version took any other app's request in the last 10 s as company, and a quarter plus 5 ms over the least wait as a queue. A
benchmark of one app then fell from 98,000 writes a second to 38,000 on a quiet machine, and to the floor of 3,700 on a busy one.
The company was probably a request of the lab's own at the start. And inside one region a lone write takes 2 ms, so the wait of any full block
looked like a queue. Company must now last, and a wait under 60 ms is never a queue. So inside one region a flood can raise
others' waits to about that, which is more than twice their quiet value.

Two apps that flood equally are not paced. Nor is one on a node that sees no other app's reads while no other app writes.
