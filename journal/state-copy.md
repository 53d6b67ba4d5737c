# Copying the state

Runs of blocks and spans came later: see [catching up by bytes](catch-up.md).

## Problem
A joiner needs 10 GB from peers that keep changing it. A node that is k writes behind, or has k damaged records, should
fetch in proportion to k. Sources die, and a deleted secret must never come back.

## Options
Only the last was built.

| Option | Why not |
|---|---|
| A snapshot at one height, then the blocks since | The source must pin old values for minutes, and no other source can take over. |
| Fixed buckets by the key's hash | Listing a bucket needs a second index, or a walk through all keys. The cost of one difference grows with the data. |
| Digests of ranges of keys | The ordered index has leaves already, and each keeps the XOR of its records' hashes. The source keeps nothing between requests. |

## Why it is right under writes
The copying node jumps to an anchored header and applies every later block. A key that one of those blocks wrote is
right, since an effect carries the whole record. Any other key has not changed since the jump, so it is right in any
source's answer from between the jump and the applied height. The node remembers the written keys, 800,000 at most, and
refuses answers from before the oldest that it remembers. Comparing versions would not do: a delete leaves none.

None of that has to be trusted. The copy ends when the index's digest equals the header's, and otherwise goes round again.

Records come first and values second. That sends each key twice, about 11% on top of 1,000-byte values with the records
counted. In return, a value that was never copied and one that has rotted are the same thing: a record without a place.

## Figures
`crates/store/examples/measure.rs`: two stores in one process, without a network, on a machine with a load average of about
100 on 32 cores. Bytes count both directions.

| Missing | 500,000 secrets | 5 million secrets |
|---|---|---|
| 1 write | 5.5 KB | 7.1 KB |
| 100 writes | 419 KB | 490 KB |
| 10,000 writes | 30 MB | 37 MB |
| Everything | 1.1 GB in 5.7 s | 11.1 GB in 56 s and 66 s |

The longest call in a copy was 46 ms in one run at 5 million, and 68 ms in the other.

## Where it stops
A full copy is bound by the protocol thread, at 170–200 MB/s on that machine, and not by the disk. Nearly half of that
thread's profile is BLAKE3, most of it checking each value against its record. Leaving the check to the source would
be faster, but a bug on one node could then spread a wrong value for good, so it stays. If a network is faster than this,
the next step is to check replies in a job.

## Serving during a repair
At first one damaged value made a node refuse everything until it had fetched that value. To see how long that was, I flipped ten
random bytes, one at a time, in the log of one of three nodes on loopback, with 300 secrets of 8 KB. After each, one client read every
secret from that node, while another asked it for keys without pause.

| | Derives refused | Reads that failed, of 3,000 |
|---|---|---|
| Refuse until whole | 42 of 11,678, in bursts of up to 6 ms | 70 |
| Serve while up to 256 values are missing | 0 of 12,081 | 9, one for each damaged value |

So the outage was one fetch long. But a fetch waits for the source's confirm, and 5 s for a silent peer, and a rotten frame kept the
node out until it had written a whole checkpoint; I measured neither. Nothing needs the refusal: the digest vouches for the index,
and each read checks its value. A node must still have been whole once, so one that is finishing a copy does not start early.

## Can the tests fail?
Each of these was removed in turn.

| Removed | Caught by |
|---|---|
| Skipping keys that blocks have written | `a_late_reply_neither_brings_back_a_deleted_key_nor_undoes_a_write` |
| The check of a reply's height | `a_reply_from_before_the_copy_or_from_the_future_is_not_merged` |
| Writing unapplied blocks again at a checkpoint | `blocks_stay_through_checkpoints_until_an_anchor_excludes_them` |
| Waiting for the log before a checkpoint counts | `crashes_lose_nothing_that_a_sync_vouched_for` |
| Waiting for the log before a segment goes | The same |
| Syncing files at a start | The same |
| The check of a value's hash | Nothing at first: the test altered every reply, so it never got as far as values. Now `altered_messages_cause_no_panic_and_no_wrong_answer`. |
| The sync after a block completes a copy | Nothing at first. Now `a_copy_that_a_block_completes_needs_a_sync_too`. |
