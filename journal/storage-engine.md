# The storage engine

## Problem
The first plan was a well-kept embedded engine. But a node must keep an index of every record in memory
anyway, to catch old bytes at each read, and names on disk must be encrypted, so an engine's own index and ordering
would go unused. And a damaged disk should cost a fetch of what was damaged, not of everything.

## Options
Blocks of 256 writes of 1 KB, one fsync a block, 300,000 keys written three times; then one bad page in each large file.
The program is in the commit "Measure fjall, redb and a plain log under the write pattern". One run each, on a shared
32-core virtual machine.

| Engine | Writes/s | CPU a write | Bytes written a write | Space | Worst block | Keys seen after the damage |
|---|---|---|---|---|---|---|
| Plain log | 132,517 | 3.8 µs | 1,040 | 3.05× | 34 ms | All |
| fjall | 51,055 | 12.8 µs | 3,174 | 2.46× | 222 ms | 31,826, then a checksum error |
| fjall, values apart | 68,832 | 11.3 µs | 2,169 | 2.56× | 139 ms | 149,393, then a checksum error |
| redb | 18,701 | 37.0 µs | 8,516 | 1.74× | 22 ms | A panic inside its cursor |

The comparison flatters the log, which had no compaction and checked nothing (it even saw one key too many). Still, both
fjall set-ups paused for over 50 ms, and a host could crash a node on redb at will. We took the log, at the price of
writing checkpoints and compaction ourselves.

## Decisions inside it
These were reasoned, and the other option was not built.

- **Packed leaves.** The whole node has 150 bytes a key, and a `Record` with its name takes about that before any
  map. Leaves of up to 3 KiB, with the shared prefix cut off, came to 112 bytes a key of resident memory after a start,
  with 34-byte names and both versions.
- **Checkpoints without a snapshot.** Copy-on-write leaves could double the index under heavy writes. Instead leaves are
  saved as they are found, and the log is replayed from where the checkpoint began. That works because an effect carries
  the key's whole record. The draft counts only once the log is durable past its end.
- **No manifest and no file header.** Either would be a few bytes whose loss costs everything. The salt is in the name.
- **The digest alone judges a start.** Replay takes every frame that verifies, and does not try to tell a torn tail from
  rot or a splice.
- **A value's hash is its seal's associated data**, so a read checks it without hashing the value.

## Figures
`crates/store/examples/measure.rs`, secrets of 1,000 bytes, every key written three times in random order. The machine's
load average was about 100 on 32 cores, the program ran at `nice -10`, and the files were in the page cache. The
larger size ran twice.

| | 500,000 | 5 million |
|---|---|---|
| Puts a second, counting the store's calls alone | 186,000–226,000 | 160,000–252,000 |
| The same, with the making of blocks on that thread too | 102,000–133,000 | 82,000–133,000 |
| Peak resident while writing, MiB | 122 | 596, 629 |
| Disk over values, at the last write | 1.48 | 1.39, 1.39 |
| Disk over values, a few seconds later | 1.30 | 1.28, 1.26 |
| Start | 0.4 s | 4.5 s, 3.7 s |
| Longest call while writing | 14 ms | 19 ms, 29 ms |
| Slowest read beside the writes | 33 ms | 56 ms, 46 ms |

An earlier run at normal priority saw a call of 98 ms and a read of 206 ms. We did not separate waiting for the lock from
waiting for a core, so the 50 ms target needs a quiet machine to settle. A start from a cold disk was not measured.

## What went wrong
- **Compaction never ended on small values.** It counted only a value's sealed bytes as in use, so the key stored beside
  a 100-byte value looked like garbage, however often it was moved. Three tests hung.
- **The audit took a near copy for the file.** It compared the size and the first bytes. Random histories put an old copy
  in a file's place, and the store went on reading its healthy, nameless handle. It now compares inodes too.
- **A test promised too much.** It demanded that a store which had synced a whole state be whole after any power cut. But
  a later block can be applied before it is synced here, and be torn. That block is anchored, so a majority have it.
- **Key comparisons led the profile of writes**, ahead of hashing and encryption. Keeping leaf bounds inline and comparing
  suffixes without `memcmp` took the third round from 135,000 to 160,000–182,000 a second, though the later runs also had
  the higher priority.
