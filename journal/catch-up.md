# Catching up by bytes

## Problem
With 5 million secrets on 60 machines, a region that returned after 90 s served 80 s later. One node that had gone back by
130,000 writes took 15 s, and a wiped one 48 s. With 34 nodes rolled back, writes stopped for a minute. The links were idle meanwhile.

- Nodes kept only 64 MiB of blocks, a minute's worth. Past that, a node compared ranges of keys. A hundred thousand scattered
  changes touch nearly every leaf, so that was a listing of the whole index, eight requests at a time, each behind a confirm.
- A returning node asked its own region first, which was as far behind, and each refusal waited for a confirm too.
- A full copy ran on the protocol's thread: two changes to the index, a hash and a seal for each value.

## Missed writes: three ways
`measure compare|copy|replay` in `crates/store/examples`: two stores in one process, 1.5 million secrets of 1 KB, uniform
writes, release build, one run each on a shared machine with a load average of 45 on 32 cores. "In the store" is the time of
the thread that owns it.

| 130,000 missed writes | Bytes | Time | In the store | Longest call |
|---|---|---|---|---|
| Compare ranges, then fetch values | 270 MB | 3.2 s | 1.6 s | 16 ms |
| Every record above version V, with its values | 144 MB | 0.8 s | 0.37 s | 7 ms |
| Replay the blocks, read and applied on one thread | 147 MB | 1.1 s | 0.59 s | 0.3 ms |

For 10,000 writes those were 49, 11 and 11 MB. I had expected to choose "above V". It is a little cheaper here, and sends a hot
key only once. But a delete leaves no record, so deletes still take a comparison. The source walks its whole index however little has
changed. And the node is not whole meanwhile, and gets none of the receipts and audit records in the blocks. Blocks are on disk anyway, since
their values are the live ones, so keeping them costs only some garbage. So a node now keeps an eighth of its data's size in
blocks, about ten minutes of Harborline, and replays them. "Above V" is for longer absences.

## A full copy
| 1.5 million secrets | Time | In the store | Longest call |
|---|---|---|---|
| Records, then values, with the hashes checked in a job | 13.0 s | 4.6 s | 21 ms |
| Spans; a job writes the values and builds the leaves | 3.8 s and 2.9 s | 0.49 s and 0.37 s | 4 ms |

Sending records with their values would have left one change to the index for each key on the protocol's thread, about 15 s at 5
million. So a job seals the values into a segment that only it writes, and builds finished leaves. The store swaps those in, and
puts back the few keys that blocks have written. The profile of both sides is now flat but for the check of each value's hash, at 22%.
That stays, or one node's bug could spread a wrong value for good.

## Crossing the ocean once
A returning region fetches the same blocks once for each node. Commit 72ecfb0 has the nodes make a binary tree instead, whose
root alone goes abroad. `kedge-sim catch-up region`, with 1 Gbit/s for each machine, one seed:

| Nodes in the region, and writes missed | Limit between regions | Each from abroad | Tree |
|---|---|---|---|
| 15, and 43,000 | None | 1.2 s, 791 MB | 2.9 s, 85 MB |
| | 5 Gbit/s | 1.3 s | 2.8 s |
| | 1 Gbit/s | 3.8 s | 2.6 s |
| 10, and 103,000 | None | 1.6 s, 1,213 MB | 4.4 s, 170 MB |
| | 1 Gbit/s | 5.6 s | 4.1 s |

Each hop costs a confirm, each parent sends everything twice, and a dead parent stalls its subtree for 2 s. It wins only on a thin
path. So each node fetches for itself, and a region's return costs about 2 GB between regions.

## On 60 machines
Harborline's size, load and round trips, on virtual machines with 3 cores, one run each. Commit 9a6af5c has all of the above.

| | Before | Then | Target |
|---|---|---|---|
| A region returns after 90 s | 80 s | 3.9 to 4.9 s | 5 s |
| One node restarts 130,000 writes back | 15 s | 2.96 s, of which 1.1 s is opening its store | 3 s |
| 34 nodes restart 300,000 writes back: the pause in writes | About 60 s | 4.5 s. The last of them served after 9.9 s | 8 s |
| One node is wiped | 48 s | 25.7 s | 1.3 times plain TCP |
| 140 nodes join: first, median and last | 80 s for the last | 29, 33 and 55 s, with no late request in 12 million | The same |

A second run, on a later build, was worse: the region took 4.2 to 5.2 s, the one node 2.95 s, the pause was 7.0 s, and the wiped node took 35.9 s.
I have not found out whether the machines or the build made that difference.

Plain TCP of 7 GB to the joiners' disks, without load, took 22.4 s at best. A quarter were done in 30 s, and 65 of 141 not in 97 s,
so it gives only a floor. The wiped node used 2.6 of its 3 cores, two thirds of that in the kernel. The last joiner had 2 cores and used both
throughout. So the bottleneck is now the receiver's CPU.

## Joiners as sources
Joiners all went through the keys in the same order, so none ever had what another lacked. Now each begins at a part of its own, and
asks its region's joiners as readily as its members; one that lacks the range says so at once.

| `kedge-sim join 12 28 --secrets 100000`, seeds 0 and 1 | All serve, with 2.4 s of admission | The most that a member sent |
|---|---|---|
| Members only | 4.7 and 4.6 s | 213 and 205 MB |
| Joiners too (9f3628e) | 3.6 and 3.7 s | 177 and 176 MB |
| And a joiner refuses while it unpacks two replies (b9579ff) | 4.6 and 4.6 s | 187 and 173 MB |

The simulator has no CPU limit, so there the last rule only costs time. It is meant for the real tail, the joiners with too few cores.

## What went wrong on the way
- The ledger remembered 256 anchored heads and dropped the lowest, which are just the ones that a replay reaches next.
- I first preferred prompt peers for every question. In a partial cut those are the ones out of reach, and the pause in
  writes grew. Now only a node that is far behind does so.
- A fixed large window would time out for ever on a slow link, so it shrinks when answers are late.

## Where a joiner's time goes
One joiner copying 600,000 secrets (640 MB) took 6 CPU-seconds, 40% of them in the kernel (release build, one busy machine). The largest parts were the check of each value's
hash at 16%, clearing new pages at 15%, copies in memory at 11%, and AES at 6%. No change to one of them would bring 140 joins from 69 s to the 39 s that is 1.3 times the best
plain copies, so none was made.

## A cheaper byte
`testing/time_join.py`: one wiped node on three cores copies a million secrets (1.1 GB) from three others, over loopback, on a quiet machine. Each figure is the median of five,
with the range. They leave out each cluster's first join, which touches memory that is new to the machine: there both builds' joiners took 7 CPU-seconds a GB, and 3.1 and 3.3 s.

| | Time, s | Joiner, CPU-seconds a GB | Sources |
|---|---|---|---|
| Before | 2.17 (2.02 to 2.31) | 5.2 (4.8 to 5.3) | 4.3 (4.0 to 4.3) |
| After | 1.69 (1.58 to 1.91) | 3.8 (3.6 to 4.3) | 4.0 (4.0 to 4.3) |
| Plain TCP to the same disk | 0.7 | 0.5 | 0.3 |

- **Hashing in lanes** (72f5f4e). BLAKE3 spreads the chunks of one input over 16 lanes, and a value of 1 KB is one chunk. Now each lane has another value, and hashing
  fell from 1.35 to 0.5 CPU-seconds a GB. The kernels are public but not promised, so a test compares every length with the library's own answer.
- **Fewer copies** (the same commit). A value is opened into the reply, leaves without being encoded again, stays in the link's buffer, and is sealed from there. Neighbouring
  ranges are asked for as one, so that a reply is mostly one span. A link reports its progress once a tick instead of 8,000 times a GB.
- **Leaves built whole in the job** (b008554). The protocol's thread no longer decodes them. The gain in all was about 5%, near the runs' spread.

The sources barely gained. Their largest cost is one `pread` for each value, 1.4 CPU-seconds a GB, since a log in the order of writes is scattered in the order of keys.

| Design not built | Why not |
|---|---|
| Send segments as they are, with their files' keys | It is the only way to plain TCP's cost. But a read checks only the seal, so a revoked source and the joiner's host could forge its values for good. It also copies garbage and destroyed values, from one source alone |
| Send values in the disk's order | Each then costs a change to the index on the joiner's protocol thread, which was the first design's limit |
| Map the source's files | It takes unsafe code, and a host that truncates a file would kill the node |
| Check only a sample of the values | A source's mix-up would be served until the scrub found it |

On loopback a join is still 2.4 times a plain copy. Three such cores now take in about 800 MB/s, though, and plain TCP between the machines above reached 310 MB/s.

## Joiners first
A joiner's values lie in the order of keys, so it reads them in runs, and it has no clients yet. Yet members were asked as readily, and a joiner that lacked one range was passed
over for a second. The simulator had limited only what a machine sends, and now limits what a joiner takes in too. `kedge-sim join 9 21 --secrets 200000`, where one copy
takes 1.7 s on the wire and admission 2.6 to 3.0 s:

| | Seeds | All serve, s | The most that a member sent, MB |
|---|---|---|---|
| Before | 0, 1, 2 | 6.7, 7.5, 6.3 | 476, 417, 470 |
| A quarter of the window for each peer | 0 | 8.0 | 401 |
| Joiners always first | 0 | 6.0 | 431 |
| And a miss costs a joiner 125 ms | 0 | 5.9 | 294 |
| **The same, but a member is asked once each joiner owes two replies** (45f7eab) | 0, 1, 2 | 6.4, 5.8, 6.2 | 377, 373, 358 |

"Always first" spares the members more, but one slow joiner with a full window would then keep its asker from every member. The simulator has no slow CPUs to show that.
Plain copies from the nine members alone would take 4.0 s, with no admission.

**It is out again** (45f7eab built it). A reviewer saw that nothing counted misses: with 46 joiners and refusals that take over 3 ms, the last range goes from joiner to joiner for ever, and no member is asked.
A tenth in the simulator was not worth one more rule, and the run on 200 machines below is without it.

## On 200 machines
Commit c562d07, which has the cheaper byte but not "joiners first", one run with 5 million secrets. The first, median and last of 140 joiners served after 40.6, 46.4 and 53.8 s, with no late request. On other machines 0.2.0 had
taken 33, 40 and 69 s. A lone wiped node took 39.6 s, against 26 and 36. So the tail is shorter, and the rest is no quicker.

The wiped node, and the one joiner that I looked at, used about 0.6 cores in Kedge and 1.7 in the kernel, of 3. So there the limit is the kernel's part, which a cheaper byte in Kedge hardly touches. I have no profile
that parts its networking from its first touch of pages.

Plain TCP copies of 5.5 GB to the same 140 machines' disks, two or three from each member, with no other load, took 27 to 177 s, and 88 s at the median. So the joins took about half as long as that copy.
It is a weak baseline: it was a Python loop, and each machine had one source. Against its fastest tenth, 38 s, the median join took 1.2 times as long and the last 1.4.
