# Two syncs at once

## Problem
A lone write took 44% longer in 0.6.0 than in 0.5.0. Since [the mark's file](bugs/a-mark-was-too-weak-to-answer.md) is synced each time, every sync of the log was followed by one of that file, in the same job.
A write waits for two syncs of the log: a majority's, and then its own node's mark. So it waited for four in a row.

## Options
| Option | Why not |
|---|---|
| Put the note into the log, at format 7 | The file is what speaks for a log that gives read errors or zeros. Inside the log it would go with it |
| Let the file be the mark's only sync | One lost file would then hide an acknowledged write from a node that was killed a moment later |
| Give the file a job that no ack waits for, and sync it only every 10 ms where no request waits | A hung disk's answer relies on a majority's later ack, which would no longer cover their files. It needs a second rule for overdue files, and gained nothing: see below |
| **Run both syncs at once, and end the sync when both have** | Chosen. All that a sync allowed before still covers both files |

The file must never name a block that the log lacks, since no recovery could keep that one. So the two run at once only if the last good sync covered the applied block, in a whole state.
Otherwise the file follows the log, as before. No format changes.

## Figures
`kedge-lab compare --runs 1 --seconds 2`, five nodes and five replicas on one idle machine of 32 cores, with one disk. The variants were switches in aa0f9280, and took turns. Each cell has its three runs.

| | A lone write, ms | Thousands a second, 384 in flight | 4,096 in flight |
|---|---|---|---|
| etcd 3.4.23 | 1.56, 1.89, 2.21 | 24.9, 25.5, 23.3 | 33, 39, 35 |
| 0.6.0 | 3.15, 3.40, 4.03 | 38.0, 37.0, 31.2 | 128, 116, 103 |
| One after the other | 3.41, 3.57, 3.90 | 37.2, 36.1, 36.2 | 119, 113, 117 |
| **At once** | 2.52, 2.54, 2.74 | 37.7, 41.3, 38.3 | 122, 119, 108 |
| and idle nodes sync the file every 10 ms | 2.92, 2.56, 3.09 | 36.5, 41.7, 38.1 | 106, 125, 116 |
| and they hold their marks three times as long | 2.90, 2.23, 2.93 | 37.4, 42.4, 37.7 | 115, 125, 113 |
| No file at all, which is unsafe | 2.83, 2.39, 2.77 | 39.4, 42.1, 42.0 | 119, 121, 114 |
| At once, with 1 ms between blocks under load, not 2 | 2.60, 2.57, 2.69 | 41.1, 41.8, 41.1 | 119, 125, 129 |
| with 3 ms, and three times the usual spacing | 2.50, 2.78, 2.68 | 41.8, 40.5, 41.7 | 129, 117, 120 |
| with the registry carrying 1 MB, not 4 KB | 2.74, 2.57, 2.52 | 36.4, 33.0, 38.5 | 107, 102, 114 |

So a lone write takes 0.75 of 0.6.0's time, and the file now costs nothing that can be measured. I had expected more from fewer syncs on the shared disk.

A second series, of 5e17d6a4 on a less steady host, gave 2.88, 3.44 and 2.77 ms against 5.62, 4.05 and 3.92, or 0.71.

## What is left
The aim was 0.65, and twice and four times etcd's rates. With 1.5 and 3.4 times, all three are missed.

One lone write, traced with `perf record -e sched:sched_waking` and the calls of `fdatasync`, in a development build on six cores of a busy machine:

| µs | Until | Wake-ups |
|---|---|---|
| 430 | The sequencer has sent the block to the registry | 3 |
| 1,600 | Three of five replicas have synced it, and the leader has said so. The nodes' ten syncs run meanwhile | 6 |
| 470 | The sequencer has told the write's node | 2 |
| 670 | That node has synced its mark | 2 |
| 140 | The client has its answer | 2 |

No step waits for one that it does not need. On the idle machine a sync takes 0.24 ms, and two at once 0.35, so the two that the promise needs are 0.7 of 2.5 ms.
The rest is fifteen wake-ups, and fifteen syncs that share one disk. etcd needs one sync and about half of the wake-ups. To gain more, a step must go: the registry could tell the write's node directly, which would save one of the fifteen.

With 384 in flight the rate is 384 over the wait, which has three syncs in a row where etcd's has one. [A RAM disk gained 30%](a-shorter-write.md), which would just reach twice etcd's rate, so no work on syncs can.
The two other spacings may gain 7%, in opposite directions and within the range of the unchanged one, so neither was kept. Carrying loses. With 4,096 the sequencer's thread is the limit, as before.

The extra job deals the simulator's seeds anew. That showed [a slow return from an outage](bugs/far-regions-lacked-the-end-of-a-tail.md), and two set-ups that had held by luck.
