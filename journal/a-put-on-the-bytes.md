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
I had expected the arithmetic of ten revisions to be the cost. It was their memory. A revision is 13 bytes in a block and 64 once decoded, so each node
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

So a put is not constant in its history: it still walks the steps once for each lookup, at some 6 ns a step, and sends them.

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
