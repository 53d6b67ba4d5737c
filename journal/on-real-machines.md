# What real machines showed of 0.3.0

## Problem
Datagrams, the budgets, one admission and the quicker put had been built and timed on one machine. [Scale](scale-of-0.3.0-and-0.4.0.md) has the final figures and the machines. These are the runs before them, one each.

## Wrong guesses
- **"Writes have become 16 ms slower."** The first run had a median of 99 ms, and 0.2.0's page said 83. On the same machines 0.2.0 took 95. Only runs on the same hosts compare.
- **"Every abuse is within twice the quiet p99."** The first run said 1.43 times at worst. But the flood of writes had got only 2,292 answers in 8 s: the abuser built 300 KB for each of 15,000 streams before it sent any.
  With that mended, and 8 cores, it got 160,000, and five abuses missed. A run must show that its abuse bit.
- **"The sequencer's machine is full of packets."** Its thread was, and the kernel had only a fifth of that. The rest was cache misses in the index, the policy and the allocator: 33 µs a write, where a benchmark with
  one app and hot keys on a quicker machine gives 7. Finding apps by hash saved about 2%. Shards were [built and lost](a-put-on-the-bytes.md) on that benchmark, and were not tried here, where they might win.

## Writes
Thousands answered a second, with 35, 50 and 70 offered:

| Build | | p99 at 20,000, ms |
|---|---|---|
| 0.2.0 | 19, 18, 17 | Refused |
| 7e7e059 | 28, 26, 22 | 767 |
| 1267adb, with Cubic in place of BBR | 27, 30, 27 | 317 |
| A third of the blocks under a heavy load, and forwards gathered for 10 ms. Kept | 34, 28, 34 | 448 |
| A ninth, and 20 ms | 29, 22, 30 | 995 |
| 44e0c8a | 12, 25, 32 | 548 |

In the last run the sequencer resigned 3 s into the step of 35,000, and the next was ended for stalling. I did not find why it resigned. A change of sequencer under a full load cost 6 s, and is the worst thing in the table.

## Expiries and keys' changes
The others' write p99 in ms, against 107 to 115 when quiet:

| Abuse | 33912d8 | With both changes |
|---|---|---|
| Writes that expire | 734 | 438 |
| Watches, in the wake of those expiries | 435 | 347 |
| Changes to named keys | 767 | 115 |
| Rollbacks, in their wake | 432 | 120 |
| Repeats under idempotency keys | 246 | 117 |

The second column ran only those five abuses. In a whole run of b464082 they had 443, 526, 128, 137 and 189 ms, so the watches did not gain.

A key's change was admitted by its 300 bytes, though every node rewrites a record of up to 1,000 versions for it. It now weighs 4 KiB.

Expiries were taken oldest first. With random names that is one from each leaf, and each cost two decodings of its whole leaf: one to find it, and one to find the leaf's next oldest. They now go a leaf at a time, its oldest last.
What is left is that a sweep of 2,000 records holds up every node's thread, and no admission counts it. A cap of 500 for one app (53fd393) lowered a stated rate, and went out again unmeasured.
Smaller and more frequent sweeps would keep the rate, and are the next thing to try.

## Six nodes, and ten Harborlines
With 250,000 secrets, six nodes of 4 cores were 99.68% on time at 7e7e059, and 99.96% at 33912d8. Nearly all of the rest came 3 to 5 s after the whole fleet had connected, when every client makes its dials abroad.

Ten Harborlines put as many clients on each of 60 nodes, which had 3 cores. That was past their capacity, and goodput fell to a tenth. The sieve drops a datagram at the socket, but the tunnel had paid for it by then, at a higher priority than
Kedge's, and the servers' own links queued behind the same packets: the term changed 14 times. Only clients that send less while nothing answers can help there. That is not built.

## Three kinds of overload
On the six nodes, at 44e0c8a but for the first:

| More of | At the peak | Past it | After it |
|---|---|---|---|
| Requests from the same 28,000 clients | 185,000 a second | 208,000 at 2.5 times | Late until the third second |
| Clients | 106,000 a second from 32,000 | About 46,000 from twice as many, and none from five times | Not recovered in 10 s, with the clients idle but connected |
| New clients | 5,955 a second | 4,365 of 15,000, and 26% of derives on time | 40% of derives on time from 2 to 10 s |

I had taken the first row, and the same result on one machine, to mean that the feedback was ended. It is ended for requests only. Each client's budgets bound its own dials and retries, and nothing bounds their sum.
My guess is that clients without a link keep redialling at their budget's trickle, and that five fleets' trickles fill a node. I took no profile of these runs, so that is the first thing to check.
