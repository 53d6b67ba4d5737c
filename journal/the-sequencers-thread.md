# What limits writes

## Problem
The first comparison gave 1.74 times etcd's rate of 1 KB writes on 5 nodes, and we wanted 2. The sequencer's protocol thread
was the only busy one. Of its time, 27% went on BLAKE3 (each value was hashed twice, one slow chunk at a time), and 12% on copies.

Figures are thousands of writes a second from `kedge-lab compare`, 2 s a run, variants alternating on an otherwise idle
32-core machine. Machines differed by 20% between tables, so compare only within one.

## Kept: hash and admit on the client's thread
"Hash and admit a write on the thread that received it". The node that takes a write hashes it, and the sequencer trusts the
hashes as it already trusts the caller's name. The same commit sizes the buffer into which a block is encoded.

| | Before | After |
|---|---|---|
| 384 in flight | 39, 41, 43 | 46, 48, 49 |
| 4,096 in flight | 63, 67, 67 | 85, 85, 83 |
| Flood of 61,440 | 43, 41, 49 | 54, 61, 62 |
| 15 nodes, 384 in flight | 30, 30, 31 | 33, 31, 32 |

## Where the wait goes
With 384 in flight a write took 8 ms: 3.2 to 3.6 until a majority had stored it, of which a sync is 1.0, and 2.9 to anchor
it. Alone, those steps take 0.9 and 1.1 ms. I guessed that the disk was the cause. It is only a part:

| 384 in flight | Runs | Thousands per CPU-second |
|---|---|---|
| As it was | 44, 43, 45 | 8.5 |
| On a RAM disk | 57, 54, 56 | 11.6 |
| No spacing between blocks | 45, 42, 48 | 8.6 |
| Twice the spacing | 47, 44, 46 | 9.2 |
| At most one block unstored | 44, 41, 43 | 10.9 |
| At most two | 47, 46, 48 | 9.4 |
| The allocator never returns memory | 44, 46, 46 | 8.7 |

A limit of two would add half a round trip across regions, so it became a wait of at most 2 ms ("Make fewer, larger blocks
while two wait to be stored"). These variants were switches in a scratch build.

## Not kept
- **Two children for the sequencer, not four.** Encrypting, copying and the kernel are over half of its time now. With two,
  the peak rose (72, 56, 79 to 97, 70, 89), but 384 in flight hardly moved (50, 31, 41 to 50, 31, 46), and 15 nodes were mixed
  (32, 18, 30 to 28, 24, 29). The middle runs had a busy host. One dead relay would hide half of a small cluster. It is the
  next thing to try if peak rate matters.
- **Fat LTO with one code unit.** 50, 48, 51 against 46, 48, 49, and nothing at the peak or for derives.

## Result
The last comparison showed less than the steps promised: 43 against 40 for `first-working`, and 66 against 63 at the peak,
with ranges that overlap. Other changes landed in between, and the peak's row now ran after the 64 KiB writes; I did not
separate those causes. The flood gained clearly, and no longer starves a client. Twice etcd on 5 nodes is not reached.
[A shorter write](a-shorter-write.md) is the next round.
