# A shorter write

## Problem
1 KB writes on 5 nodes ran at 1.74 times etcd's rate, and a lone write took 2.4 ms against etcd's 1.8.
[The first round](the-sequencers-thread.md) had left the sequencer's thread over 80% busy.

With 384 in flight the rate is just 384 over the wait. A write visits the sequencer's thread three times (as a forward, an ack
and an anchor), and queues there each time. That thread spent 19 µs on a write: 28% sending, 11% reading and decoding, 18%
deciding, 12% storing and applying, and the rest in small pieces.

Figures are thousands of writes a second from `kedge-lab compare`, 2 s a run, on an otherwise idle 32-core machine. Variants
were switches in one scratch build, and alternated. Each table is from another machine, so compare only within one.

## First screening

| 384 in flight | Runs | Verdict |
|---|---|---|
| As it was | 41.5, 45.6, 40.3 | |
| Large messages leave from 2 other threads | 46.0, 47.2, 43.5 | Kept |
| The same with 4 | 48.9, 49.7, 42.1 | The count follows `threads`, up to 4 |
| Nodes' links run wholly on 2 other threads | 45.7, 47.2, 42.6 | No faster, 10% more CPU, and a lone write changes threads |
| The same with 4 | 45.5, 45.1, 42.9 | |
| Tell of an anchor before applying its blocks | 46.5, 43.7, 43.7 | Kept; alone it is within the noise |
| The registry overwrites zeros instead of appending | 45.3, 42.7, 41.3 | A bare sync gained about 0.1 ms, and the rate nothing that I could show |
| Two children, and relays pass acks up at once | 50.4, 44.5, 42.0 | See below |
| **Two senders, early news and zeros together** | 50.9, 46.4, 47.6 | |
| and no wait while two blocks are unstored | 49.1, 44.7, 47.3 | |
| and 3 ms of that wait | 49.4, 39.8, 45.8 | |
| and the wait while one is unstored | 45.7, 38.2, 44.1 | |
| and 5 ms of that | 45.6, 41.1, 42.5 | |
| and three times the spacing | 47.0, 46.3, 46.1 | |
| and the allocator never returns memory | 49.4, 47.5, 46.1 | |
| and a RAM disk | 60.1, 56.6, 61.3 | The ceiling for any work on syncs |
| Links on 2 other threads, early news and zeros | 43.9, 45.4, 44.9 | |

[Links share the protocol's thread](share-a-thread-between-protocol-and-links.md) because a wake-up costs more than a small
message. That still holds, so a link now has two writers at one queue, and the size of the queue picks which one wakes.

## Second screening
With senders and early news, without zeros, and with links that read 32 KiB at a time.

| | 5 nodes | 15 nodes |
|---|---|---|
| As kept | 50.9, 50.2, 48.8 | 29.3, 31.2, 30.9 |
| 4 senders | 54.6, 51.0, 47.9 | |
| Two children, acks at once | 52.7, 49.0, 49.8 | 32.6, 32.3, 32.3 |
| Three children, acks at once | 53.4, 49.3, 43.1 | |
| 1 ms of wait while two blocks are unstored | 51.6, 51.0, 47.3 | |

Once sending has left the thread, fewer children gain nothing on 5 nodes, and 5% on 15. But acks that no longer merge make the
sequencer's traffic grow with the cluster, and one dead relay hides half of it. It is in "Give the sequencer two children, and pass
acks up at once", and was removed.

## A lone write
The registry already [carries blocks](writes-in-one-round-trip.md) across regions. It now carries up to 4 KiB inside one region too, so
that the nodes' sync and the registry's run at once. The anchor that follows would make the next write wait behind its sync, so
it is held for up to 3 ms, and leaves with the next block. A lone write took 1.72, 2.03 and 1.91 ms, against 2.12, 2.35 and 2.30.
The answer still waits for a majority of nodes. Carrying under load would put 50 MB/s through five more disks, and was not tried.

## Result
Old (823be1b) and new alternately, three runs each. etcd ran just before the new build's rows, and not before the old one's.

| Row | Old | New | etcd | New over etcd |
|---|---|---|---|---|
| 5 nodes, 384 in flight | 42.4, 43.1, 41.9 | 45.0, 46.4, 45.0 | 26.5, 26.6, 24.1 | **1.70** |
| its p99, ms | 35, 20, 22 | 20, 19, 19 | 34, 35, 40 | |
| 5 nodes, 4,096 in flight | 76, 69, 61 | 88, 89, 88 | 39, 38, 38 | 2.3 |
| 15 nodes, 384 in flight | 30.6, 27.8, 26.3 | 28.1, 31.1, 30.5 | 13.2, 13.4, 14.8 | 2.3 |
| A lone write's p50, ms | 2.35, 2.93, 2.82 | 2.04, 2.25, 2.32 | 1.92, 2.12, 2.21 | |
| its p99, ms | 4.3, 4.4, 6.5 | 6.2, 6.4, 6.0 | 4.5, 5.1, 6.1 | |

So the peak gained 28%, and 384 in flight only 6%, less than the screenings promised. Twice etcd is still missed there. I did not find
out whether the lone write's worse p99 is real.

That row is bound by its wait, and no one cost is left to remove. Of about 7.7 ms, 3.4 pass until a majority has stored the block, and 1.9
until it is anchored. On a RAM disk those were still 2.4 and 1.4, with a dozen thread wake-ups on the way. The sequencer's thread is
about 73% busy at 13 µs a write: a quarter deciding, a sixth storing and applying, a sixth reading, and much of each in cache misses.
A further step would split deciding from storing and applying, across threads. That was not built.
