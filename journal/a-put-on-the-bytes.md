# A put on the record's bytes

Follows [a write, off the sequencer's thread](a-write-off-the-sequencers-thread.md).

## Problem
Five nodes took 1.23 times 0.2.0's writes at saturation, and each write cost more CPU time than in 0.2.0. We wanted 2.5 times the rate,
and twice `first-working`'s writes for each CPU-second, which is about 25 µs a write over all eight processes.

Figures are from `kedge-lab compare --only kedge5.put_4k`: 1 KB, 4,096 in flight, ten versions of every name.

## Where a write's time went
`perf record` over the whole run, in µs a write, on one shared 32-core machine with AVX-512. One run each, so trust a row to about a tenth.

| Threads | Before | Of which the kernel | Records left encoded |
|---|---|---|---|
| The sequencer's protocol | 9.6 | 1.0 | 5.2 |
| Its packing, sealing and syncing | 5.9 | 1.3 | 3.3 |
| Its senders | 6.5 | 3.9 | 5.7 |
| Four other nodes' protocol | 17.0 | 3.4 | 9.2 |
| Their readers of blocks | 11.4 | 3.7 | 7.5 |
| Their sealing and syncing | 7.9 | 4.7 | 5.8 |
| Clients' threads, five nodes | 10.0 | 2.2 | 8.5 |
| Three replicas | 6.8 | 3.8 | 4.2 |
| Checkpoints, compaction, removing files | 1.8 | 1.3 | 1.3 |
| The audit trail | 1.6 | 0.3 | 1.2 |
| **All** | **78** | **26** | **52** |
| Writes a second | 90,000 | | 150,000 |

The allocator was about 6 µs of the first column, and `memmove` 7.

## Leaving the record encoded
I had expected the arithmetic of ten revisions to be the cost. It was their memory. A revision was 13 bytes in a block and 64 once decoded, so each node
wrote 640 fresh bytes on one core, read them on a second, copied them twice and freed them. The sequencer's thread also copied each value, only to put the writer's name after it.

| Option | |
|---|---|
| An effect that says only "add this revision" | Argued. It needs the record before it. A copy would have to keep such effects until their key arrives, or never catch a key that is written all the time; so would a replay over a checkpoint that lost a leaf, and pooling. It saves 130 of a write's 1,330 bytes, about 2 µs |
| Older versions in records of their own | Argued in [a history for each secret](a-history-for-each-secret.md): a value would change its key |
| Revisions of a fixed width | Argued. Two fifths more memory for each version |
| **The whole record, never decoded** | Built. No byte on a link or a disk changes |

A block and a cell already held the same steps. Now the sequencer drops the first, counts the second from zero, copies the rest and adds one. A node checks
that the new steps follow from its cell's, and splices them in. Whatever is unusual takes the old way: a lifetime, Vault's settings, a failed condition, a
quota that is nearly full, a state that is not the parent's. Debug builds and the simulator decide and apply each put both ways, and compare.

So a put is not constant in its history: it still walks the steps once for each lookup, and sends them. A step now leaves out what is as in the one
before, so the benchmark's take 7 bytes and not 12. Real ones have a time too, and save less.

The list of recent changes for watches also made a string for each write on each node. Its names now share one buffer.

## Shards
The plan's fourth step was to split deciding, and the index, by key. beb453f builds it, and f2e9086 removes it.

- **Deciding.** A batch is dealt to four threads by the hash of each name. Each authorizes, looks up, checks the condition and makes the new record, on the
  assumption that all earlier writes are granted, which gives it its version. The protocol's thread then takes the plans in order, and checks only retries and quotas.
- **The index.** A block's leaves are dealt to the same threads, and their sums and digests are added afterwards.

Nothing depends on the threads' timing, so a simulation stays the same. The benchmark is its best case, since no write fails.

Three alternating runs of 3 s, on an idle 32-core machine without AVX-512, in thousands:

| Shards | Writes a second | For each CPU-second | p99, ms |
|---|---|---|---|
| 1 | 118, 127, 128 | 15.3, 16.4, 16.8 | 61, 69, 71 |
| 2 | 105, 105, 112 | 14.8, 14.5, 16.2 | 69, 75, 67 |
| 4 | 101, 107, 113 | 13.8, 13.8, 14.4 | 76, 82, 89 |

It lost 14%. I did not profile it, but the sums explain it. What can be split is now about 2 µs a write, or 600 µs a block, and much of that is waiting for memory. Each block then pays for waking
threads twice, and for moving every write, leaf and plan to another core and back. Shards that never met would avoid that, but they would be
separate logs, with no one order for watches and no one quota.

## Where the limit went
Switches in scratch builds, three runs each on that kind of machine. The two tables are from different hosts. Runs differ by as much as most rows do.

| | Writes a second | For each CPU-second | Kept |
|---|---|---|---|
| As it was | 118, 127, 128 | 15.3, 16.4, 16.8 | |
| A checkpoint every 16 MiB, as before | 117, 118, 118 | 15.4, 16.2, 16.8 | No |
| Blocks 4 ms apart, up to a sixth of the window | 117, 126, 125 | 16.4, 17.9, 18.0 | No: a larger cluster's waits decide the spacing |
| 1 ms apart, up to a 32nd | 113, 128, 117 | 15.2, 16.2, 15.8 | No |
| Forwards gather four times as long | 127, 128, 113 | 16.4, 16.6, 16.7 | No |

| | Writes a second | For each CPU-second | Kept |
|---|---|---|---|
| As it was | 116, 130, 126 | 15.0, 17.1, 17.0 | |
| TLS hands the kernel 256 KiB at a time, not 64 | 125, 130, 140 | 16.9, 17.3, 18.3 | Yes |
| And reads 128 KiB, not 32 | 135, 129, 123 | 17.6, 17.4, 16.6 | No |
| Four senders | 122, 127, 128 | 16.6, 17.1, 17.7 | No |
| Messages are read elsewhere from 4 KiB | 123, 130, 129 | 16.1, 17.2, 17.6 | No |
| On a RAM disk | 144, 140, 159 | 16.0, 16.7, 18.0 | |
| Most of those together, on a RAM disk | 161, 166, 159 | 17.7, 18.6, 18.1 | |

Two things now limit the rate, close together. Each node writes 1,380 bytes for a value of 1,000, so the one disk under five nodes takes 900 MB a second, where five
`dd`s that sync got 1,100 to 1,800. Three times as many writes in flight gave no more. On a RAM disk the sequencer's thread is 81 to 88% busy: a third of it decides, an eighth
applies, a tenth is the kernel, and nearly all that is left in the profile is cache misses. No other thread is over 60%. The values' bytes are not the sequencer's limit,
and every disk must take them anyway, so [parcels](values-from-the-first-node.md) were not tried again.

A checkpoint writes the blocks in flight again, and with a small index one came twelve times a second. Now the log must first grow by 32 times those blocks.

## Many apps and keys
On 60 separate machines with 2,000 apps and 250,000 keys, a write took about 33 µs of the sequencer's thread. The benchmark's few apps and 4,096 hot keys had hidden searches of trees by
an app's name, a sweep of every app that had written, and a search of all apps for each few changes that the list for watches dropped. Those are gone. With 3 nodes on one
busy machine and that load, the thread went only from 12.2 to 11.9 µs a write, one run each. Its largest costs there are the walk through a leaf and the search for it, twice
for each write. Loading a leaf's cache lines ahead of the walk moved the time and saved none, so it was not kept.

## Result
Three alternating runs each, every build under its own lab. Both hosts had other tenants, who took more from some runs than from others.

| | `put_4k` | Its p99, ms | For each CPU-second | On a RAM disk | `put` | A lone write, ms |
|---|---|---|---|---|---|---|
| 0.2.0, two versions | 70, 60, 65 | 112, 108, 101 | 14.2, 13.0, 14.0 | 78, 65, 69 | 32, 35, 37 | 2.03, 2.51, 2.28 |
| 7932843's write path | 117, 122, 130 | 82, 70, 71 | 16.2, 17.0, 17.7 | 137, 138, 134 | 36, 44, 44 | 2.65, 2.57, 2.47 |

| | `put_4k` | Its p99, ms | For each CPU-second | On a RAM disk | `put` | A lone write, ms | Replaying 10,000 writes, ms |
|---|---|---|---|---|---|---|---|
| 74ef6f2 | 86, 105, 72 | 93, 70, 90 | 11.5, 14.3, 10.9 | 95, 111, 79 | 33, 26, 25 | 1.99, 2.10, 2.73 | 75, 81, 92 |
| c8b77cd | 117, 109, 84 | 78, 112, 81 | 15.8, 15.9, 12.9 | 139, 162, 102 | 42, 33, 45 | 2.40, 1.84, 2.75 | 56, 69, 58 |

So saturation is 1.9 times 0.2.0's by the first table, and nearer 1.6 by the second, whose host was the busier. For each CPU-second it is 1.2 times 0.2.0's, and so about
0.9 times `first-working`'s, which was not run again. Both targets are missed. The second is out of this design's reach: the kernel alone takes about 18 µs of the 25 that it allows, for four
copies over TCP, five to a disk, and the wake-ups between. These runs can't tell whether a lone write changed.

Reads were about a tenth dearer than 0.2.0's in the first comparison. The record's layout is not the cause: in profiles of both, the index accounts for one point of that, and the rest is spread over
everything, the confirms included.

Not built: hashing a lane's values sixteen at a time. It would save at most 1 µs, and move that time out of the turn of the app that caused it.

## A deadline for destroyed values
A destroyed seed stayed on disk until its segment happened to be compacted. Marking just that segment would be cheap, but the seed may also lie in a block that a checkpoint wrote again,
a node that copied the state never sees the destruction, and a restart forgets the mark. So every segment takes its turn, the oldest 160th each hour. It rewrites the store once a week, and a small one more often.
