# Revoking clients at no cost to the others

## The problem

Two costs, both seen on real processes with 0.1.0. Each client's revocation began a term, which drops every write in flight:
32 a second left 33% of other apps' derives on time. And each order copied, hashed and scanned the whole policy: a cold start
took 2.4 s with 20,000 revoked instances and 67 s with 100,000.

## Why there was a new term

The sequencer judges writers by its own view, and hosts can keep the new one from it for ever. A new term begins only with
the present view.

| Option | Verdict |
|---|---|
| Refuse an anchor whose head is older than the last revocation | Unsafe: a later head anchors the blocks below it. The `anchor` model finds it in 10 steps. |
| Refuse an anchor if any of its blocks is older | Safe, but at 1,000 revocations a second every block is older, and nothing is ever anchored |
| Each anchor lists its writers, and the registry judges them | Every write's author goes through Raft, and a revoked client that was writing still costs a term |
| **Refuse nothing, and call the order done only once a block made under it is anchored** | Chosen |

Floors only rise along a term's chain, so after that anchor no older block can follow. The wait needs no clock to be safe.
To keep the 10 s, the term ends after 4 s by the leader's clock, or by the admin's, which no host controls. The model also showed
that the anchor must name its block's floor: the sequencer's own epoch, which anchors already carried, fails in 9 steps.

The price is the order's own wait, a few round trips, and an empty block soon after each new epoch.

## The table

A persistent map alone stops the copying, but not the hashing: the seal must bind the content, since `recover` takes views from nodes.

| Seal | Why not |
|---|---|
| A chain over the changes | Says nothing about a whole view that a node shows |
| A sum or XOR of the entries' hashes | A broken node could choose entries that cancel |
| **A two-level Merkle table** | An order copies and hashes one leaf and the list of leaves |

An entry is 16 bytes with a hash for its name, so 100,000 fit in one order of 800 KB, and a whole view encodes as a copy. The
names are in the admin log. Entries can't expire by default: certificates are issued offline with any lifetime, and another
CA may go on renewing the thief's.

## What it costs now

3 nodes and 3 replicas on loopback, development build, on a machine whose load was 43 to 49 on 32 cores. CPU is each process's whole
use during 1,800 single orders at 300 a second, divided by that number. One run each.

| Revoked already | Order p50, p99 | CPU an order: replicas | Nodes | Three cold starts |
|---:|---|---|---|---|
| 0 | 16, 28 ms | 0.7 to 1.0 ms | 0.5 ms | 0.4, 0.4, 0.2 s |
| 100,000 | 16, 34 ms | 0.6 to 1.2 ms | 0.6 ms | 0.2, 0.2, 0.4 s |
| 1,000,000 | 18, 41 ms | 0.6 to 1.0 ms | 0.7 to 0.8 ms | 0.5, 0.6, 0.5 s |

An order of 100,000 took 0.15 s into an empty table and 0.31 s into one of 900,000, with 32 and 84 ms of a replica's CPU. Most of
that is on its protocol thread, so confirms wait meanwhile. With a million entries, `recover` from empty disks took 8.6 s.

## What the others see

9 nodes and 5 replicas in three regions on one machine, with 2,400 derives, 240 reads and 300 writes a second for 20 s, a tenth of the clients plain.
Development build, three runs each in turn, at a machine load of 66 to 95 on 32 cores. So even the quiet runs have late requests.

| Meanwhile | Late, of 58,695 | Derive p99, ms | Write p99, ms | The orders |
|---|---|---|---|---|
| Nothing | 0, 32, 29 | 116, 150, 154 | 256, 247, 280 | |
| 1,000 orders a second | 64, 77, 114 | 161, 142, 183 | 245, 283, 331 | All 18,000 done; the slowest in 0.5, 1.0, 1.0 s |
| Ten orders of 100,000 | 76, 940, 59 | 169, 303, 128 | 318, 591, 288 | 0.5 to 1.3 s each |

This does not show that the others stay 99.999% on time, and one run of the large orders doubled their p99. Such an order is applied in one step, and
its 800 KB share the links with confirms. The next design to try is to carry it out in pieces of a few thousand.

## What failed

- **Ten orders of 100,000 made 9% of derives late** (9 nodes, three regions, a machine at load 80), and a replica sent 389 MB. A node's confirm rounds overlap, each named the
  same old epoch, and each got the whole change. Sending a large update once cut that to 113 MB.
- **1,000 orders a second collapsed**: 14,393 of 18,000 were not done in 10 s. Each call made a new link, and after 250 ms another at
  the next replica. The next fault was at work too.
- **Reusing links then gave a median of 1 ms across three regions**, which is impossible. A replica addresses a reply to a key, and
  all of one admin's links had the same key, so calls at once got each other's "done". Each link now has its own, and the median is 365 ms.

## A long list, in pieces
On 60 machines one order of 100,000 raised the others' write p99 from 114 to 1,368 ms. It is 800 KB on Raft's links, where carried blocks wait behind it, and then on each node's link to its replica.

| Option | |
|---|---|
| Make applying it cheaper | Argued. The bytes on the links remain, and across an ocean they take several round trips |
| The registry takes one order and applies it bit by bit | Argued. It still crosses the log whole, and a half-applied order is a new state for recovery to know |
| **The command sends orders of 2,048, forty a second** | Built. Revoking needs one admin and can be repeated, so nothing rests on its being one order |

The hashes are sorted first, so each piece copies and hashes only its own fiftieth of the table. Nine nodes on one machine, one run each: the others' write p99 was 391 ms against 99 when quiet, and is now 121 against 112 on a busy
machine and 97 against 96 on a quiet one. Restoring a long list needs the threshold's signatures, and is still one order.

Filling the table to a million showed a cost that no order causes. Every 5 s a node checks its file of the view, and it encoded those 16 MB on the protocol's thread. The job does that now.

One cost of a full table remains. With 1,000 writes a second on nine nodes and no proxies, 100,000 more revocations on top of a million left the others' write p99 at 104 ms against 106. But in three single seconds, 22 and 26 s
apart, it was 226 to 311. That is the period of the registry's snapshots, which a replica encodes, copies twice and seals on its protocol thread, and whose write its acks wait for. Rarer snapshots would make the log too long
for a cold start's messages. The snapshot would have to be written beside the log, and I did not build that.
