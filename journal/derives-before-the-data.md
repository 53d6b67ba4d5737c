# Derives before the data

## Problem
A joiner has the secret long before it has the data, and a derive needs only the secret. It could serve derives meanwhile.
That takes a new state in the roster, in the library's choice of node, in `/readyz` and in `status`.

## What it would gain
Measured on separate machines ([scale](../docs/evidence/scale.md)), without building it:

| | 50,000 secrets | 5 million |
|---|---|---|
| 140 joiners hold the secret | 2.2 s | 2.4 s |
| They serve | 3.9 s | 80 s |
| Derive p99 at the old nodes, before and during the join | 3.4–3.6 and 3.5–4.3 ms | 20 and 24 ms |

So derive capacity would come up to 78 s sooner. But none is lacking: with every rate tripled, the 60 old nodes answered
everything on time, and the median one used 0.4 cores.

## Choice
Not built. Worse, a client whose first node serves only derives would need a second for its first read, just when the fleet
starts cold. Look again if a cluster's derives ever take most of its cores.

## Built for restarts
When every key node restarts, no old node is there to take the derives. With 5 million secrets they were late for 5.7 s, of which opening
the stores was the largest part. A quicker start would only move that with the size of the data. So a *member* now derives while its store opens.
Joiners still don't.

What stood in the way was the proof of a majority. A node counted for another only once it had checked its disk against the registry, since a disk
can show that the whole registry has been rolled back. So a report of links now says whether the disk is checked, and the registry finds two majorities: one for keys, one for all.

At first the sealed view alone vouched for keys, since for them a rollback matters only if it loses a revocation. That was a wrong answer. The view is saved up to half a second
after it changes, 4 s with a million revoked clients, and not at all before a boot's first anchor. If the whole registry went back past a revocation that new, and every node
restarted, that client got keys until the stores were open.

| Way to close it | Why not |
|---|---|
| A second small file with the epoch, written at each change | It races with the log, unless every block waits for one more sync after each change |
| Save the view at once | 16 MB for each order, with a million revoked clients |
| **Read the last applied header from the end of the log** | Chosen. It is the very evidence that the open store has, and nothing more is written |

Each checkpoint begins a segment with that header, and each applied block adds it, so it is nearly always in the last 16 KiB. It is read before the first confirm starts, so a restart
takes no round more. Every test that reopens a store, damaged ones too, asserts that the two headers are equal.

| Simulated, 15 nodes whose stores take 5 s to open | All derive after |
|---|---|
| The key nodes restart | 0.6 s |
| The registry too | 1.0 s |

On one busy machine, with 9 nodes, small stores and 600 clients, the nodes served 0.85 s after a restart and derives were late for 1.6 and 1.7 s. The rest is the clients' handshakes.
