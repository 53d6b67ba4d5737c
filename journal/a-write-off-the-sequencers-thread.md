# A write, off the sequencer's thread

Follows [the sequencer's thread](the-sequencers-thread.md) and [a shorter write](a-shorter-write.md).

## Problem
0.2.0 took 72,000 to 81,000 writes of 1 KB a second on 5 nodes, with one thread busy and most cores idle. We wanted 2.5 times that, and
twice `first-working`'s writes for each CPU-second. Neither was reached. This is what was tried, and what stands in the way now.

Rates are thousands a second from `kedge-lab compare --only kedge5.put,kedge5.put_4k`, 2 to 4 s a run, builds alternating on an otherwise idle
32-core machine. `put` has 384 in flight, and `put_4k` 4,096. Each table is from another machine, so compare only within one.

## What 0.2.0 did twice
| Work | Now |
|---|---|
| A value was encoded as format 1, failed near its end, and was encoded again | The format rises as fields ask for it. A value starts again only if it has already left out a field that the new format has |
| Every write looked its record up twice, once only to see if a lifetime had ended | Once |
| Every node encoded and hashed the old and the new record, for the digest | Only the sequencer does. The block carries the difference, 16 bytes, which a node takes only if its index has the parent's digest |
| Every node cloned the records into a frame, and encoded that | A frame's bytes are the block's own, as it came. They were the same bytes all along |
| A relay copied the block for each child, and a link cleared, filled and copied a buffer | One copy, shared |
| The records in flight were cloned into a table | The table points into the blocks |
| The first node hashed a value twice | The request's hash covers the value's hash. A mismatch is tried under both formats' hashes, since a retry may cross the raise |

Taking the sequencer's word for the digest gives up a check that each node applied what the sequencer meant. Debug builds and the simulator still make it.
Replays and copies, where the disk or a peer may lie, hash as before.

## Stages, not shards
The plan was to split deciding and the index by key. Versions are positions in one log, and quotas are sums over an app, so shards would have to meet for every
write. Deciding itself was only a quarter of the thread. So the rest left it instead:

| Stage | Thread |
|---|---|
| Reading and decoding a message of 32 KiB or more | A sender's |
| Deciding, and applying | The protocol's |
| Hashing records, encoding the block, copying values, hashing the body | Up to three jobs at once. None of it needs the parent's hash, which is patched in afterwards |
| Sealing | The job that syncs |

Small blocks skip all of these hand-overs, so a lone write takes the same way as before.

| Two kept versions | `put` | `put_4k` | Its p99, ms | For each CPU-second | A lone write, ms |
|---|---|---|---|---|---|
| 0.2.0 | 40, 38, 43 | 73, 72, 78 | 105, 91, 82 | 14.9, 15.1, 15.8 | 1.96, 2.17, 1.99 |
| Stages, before the table and the links stopped copying | 48, 45, 49 | 108, 105, 105 | 74, 65, 63 | 14.8, 15.7, 15.5 | 1.93, 2.04, 1.96 |

Switches in one scratch build, one run each, on a machine without AVX-512:

| | `put` | `put_4k` | For each CPU-second |
|---|---|---|---|
| Blocks of at most 256 KiB, and reading elsewhere from 16 KiB | 44 | 113 | 13.4 |
| Blocks of 1 MiB | 45 | 113 | 15.3 |
| Blocks of 128 KiB | 49 | 115 | 13.3 |
| Four senders | 45 | 111 | 13.7 |
| Reading elsewhere from 64 KiB | 46 | 109 | 14.3 |
| Reading never elsewhere | 45 | 106 | 16.0 |
| Packing never elsewhere | 46 | 99 | 14.4 |
| Forwards do not gather | 43 | 106 | 13.6 |

I had expected the saved work to show for each CPU-second. It went on the hand-overs: what one core wrote, the next must fetch, and a third frees. I had
also guessed that large blocks made the pipeline coarse, and that the one disk under five nodes was near its limit. Smaller blocks gained nothing, and on a RAM disk
0.2.0 gave 80 and the new build 94, as on the disk.

## Ten versions
Meanwhile secrets came to keep ten versions. The benchmark rewrites each name for ever, so every record has all ten, and an effect carries its whole record.

| | `put` | `put_4k` | For each CPU-second |
|---|---|---|---|
| 0.2.0, two versions | 46, 46 | 78, 81 | 15.4, 16.7 |
| dc85c4a, ten versions | 44, 45 | 100, 88 | 14.4, 12.4 |

Revisions were then about a quarter of a write's cost, much of it serde's, one byte at a time. 0ef9419 reads and writes them by hand.

## Result
Three alternating runs of 2 s. The three old builds ran under 0.2.0's lab, and keep two versions.

| | `put` | `put_4k` | Its p99, ms | For each CPU-second |
|---|---|---|---|---|
| `first-working` | 39, 39, 39 | 69, 64, 65 | 92, 96, 94 | 20.4, 19.6, 19.8 |
| 0.1.0 | 49, 45, 48 | 95, 85, 88 | 64, 69, 72 | 18.3, 17.0, 18.3 |
| 0.2.0 | 42, 40, 38 | 74, 72, 75 | 95, 92, 82 | 14.7, 14.7, 14.7 |
| **0ef9419's write path, ten versions** | 42, 40, 43 | 93, 91, 91 | 70, 77, 74 | 13.3, 13.3, 13.6 |
| The same, with blocks of a fifth of the window, not a sixteenth | 44, 42, 43 | 102, 91, 95 | 71, 79, 73 | 14.4, 13.5, 14.3 |

So saturation is 1.24 times 0.2.0's and level with 0.1.0's, where two versions gave 1.44 times. For each CPU-second it is two thirds of `first-working`, which is
worse than before. With 384 in flight the loss against 0.1.0 is not won back, and I did not find its cause. The larger blocks were not kept: their gain is near
the noise, and I did not test them beside a flood. The codec by hand was not timed alone, and these ratios to 0.2.0 are within the range of those before it; only a
follower's profile shows it, where the index fell from 59% of the thread to 41%, on different machines.

## What stands in the way
The sequencer's thread is still the limit. With ten versions about 45% of it is deciding, and 25% applying. Over half of both is decoding, copying and
encoding revisions, much of it into memory that is not in the cache. Every other node pays the applying too, which is nearly half of its thread.

| Not built | Why it should help |
|---|---|
| An effect that says only "add this revision", applied to a cell's bytes | It makes a write's cost the same for any history. But a half-copied state needs whole records, so a copy would have to fetch the keys that such effects touch |
| Looking records up, and appending the writer's name, in a job before deciding | About a quarter of the thread, less what fetching them from another core costs |

With 384 in flight the rate is 384 over the wait, which is two syncs and a dozen wake-ups. Less work for each write hardly moves that.

[Taking the values off the sequencer](values-from-the-first-node.md) was built, and removed.
