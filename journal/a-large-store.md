# A large store: opening it, and its memory

All figures are from `crates/store/examples/measure.rs`, with names such as `merchants/<16 hex digits>/api-key` in 2,000
apps, on a shared 32-core virtual machine whose load was 40 to 90. Opens were held to four cores, which other work used too.

## Opening
A restart of everything should be over in 3 s, and opening 5 million secrets of 1 KB took longer than that alone.

| Design | Cached, s | Cold, s |
|---|---|---|
| One thread, each entry decoded twice | 2.0 to 3.6 | 5.0 to 6.0 |
| Parts on several threads | 0.5 to 1.3 | 2.8, 3.1 |
| The same, sampling 1,024 values, not 16,384 (kept) | 0.8, 1.0 | 0.9 to 1.3 |

The cached ranges cover seven points of the checkpoint's cycle, since the log to replay grows until the next one.

- **Parts.** A change concerns one key, so the index is built as up to 24 ranges of keys. Each loads its stretch of the
  checkpoint, finding its first frame by the file's marker, and then takes its own changes in the log's order. The number of
  parts follows the file's size, not the cores, so the result is the same everywhere and the small test stores have parts too.
- **Shorter logs** would also have done, but each checkpoint rewrites the whole index. At today's spacing that already
  costs about half as many bytes as writes of 1 KB do.
- **What we had missed.** Every earlier figure was from the page cache. On a cold disk, the check of 16,384 scattered values,
  one after the other, took longer than all the rest. A small store is still checked whole.

## Memory
The target was under 64 bytes a key at 50 million, from 112. Revisions added a number and a time to each value, so
the rest had to shrink: the hash to [4 bytes](a-history-for-each-secret.md), the names by the tail that a leaf shares
as well as its prefix, and the entry by shapes that leave out what can be inferred.

| Secrets, millions | 14.5 | 27.9 | 41.0 | 50 |
|---|---|---|---|---|
| Resident while writing, bytes a key | 49.7 | 47.9 | 47.8 | 47.4 |
| Thousand puts for each CPU-second in the store | 348 | 308 | 328 | 334 |
| Longest call, CPU time, ms | 13.1 | 3.9 | 7.1 | 7.6 |
| The same by the clock, ms | 13.3 | 9.6 | 12.5 | 13.9 |
| Slowest read by the clock, ms | 23 | 17 | 18 | 28 |
| The next open, CPU-seconds | 6.6 | 9.7 | 12.1 | 29 to 33 |

Each value had 8 bytes, and the store was opened again for each column. The last open fell just before a checkpoint, with
about 6 million changes to replay; it took 8 to 13 s, and peaked at 54 bytes a key. We did not separate the slow reads'
waits for a core from waits for the lock.

**With a previous value too, we miss the target: 81 to 84 bytes at 5 million.** The entry is then 60 bytes: 16 for the name, and
for each value 4 of version, 1 of length, 4 of hash, 3 to 5 of time and 8 of place. The allocator's size classes, its
half-used pages and the tree add over a fifth, and the process's fixed needs the rest. Leaves twice as large gave 81.7
for 82.6 at 4 million, and cost 15% of the puts. Reaching 64 would take both of two larger changes, which we did not build: fields packed by
columns within a leaf (about 49 bytes), and leaves made of equal chunks. The second slows every read and write.

## Pauses that grew with the store
Two walks held the index's lock over all its leaves, over a million of them: cutting the whole range into parts for a
peer, and looking for a damaged value. We found them by reading, and did not time them. Both now go in strides of a few
thousand leaves, or a few tens of thousands.

A third walk was the asker's: a repair's first answer made the protocol's thread sum every leaf, to compare 16 parts. That is now in the job, and in strides too. It was not timed either.

## With writers and ten versions
One run on a quiet machine, each secret written once. It stopped at 33 million.

| Secrets, millions | 17.9 | 33.3 |
|---|---|---|
| Resident while writing, bytes a key | 49.5 | 48.8 |
| Thousand puts for each CPU-second in the store | 424 | 391 |
| Longest call by the clock, ms | 8.8 | 5.6 |
| Slowest read by the clock, ms | 11.5 | 15.1 |
| The next open, s, and CPU-seconds | 1.9, 11.4 | 2.6, 15.4 |

A second run, at the lowest priority on a busy machine, went on to 50 million. It held 48 to 51 bytes a key from 18 million on, and made 302 to 372 thousand puts for each CPU-second. Its longest call took
7.9 ms of CPU; by the clock it waited far longer for a core. The last open took 6.9 s and 29 CPU-seconds, and peaked at 54.3 bytes a key.

**Any history misses the 64 bytes.** At 5 million, on a busy machine, the store held 53 bytes a key with one version and 96 with two. At one million, where the process's fixed needs add about 50,
it held 103 with one and 320 to 409 with ten. So a further version costs 25 to 35 bytes, of which 13 are its step and 8 its place. Only keeping older revisions on disk would end that. Every put's digest covers
the whole record, so each put would then wait for a read, on the sequencer's thread. It was not built.
