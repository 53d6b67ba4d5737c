# Back from an outage

## Problem
After the registry returned, or every process had stalled, requests stayed late for seconds. We took the time apart in the
servers' logs and in `testing/sim/src/shocks.rs`. No one thing was slow: each stage waited on a timer of its own.

| Wait | Change | Effect |
|---|---|---|
| A booting server asked one authority at random. A far one takes three long round trips | Ask all at once | With the next two rows, a leader 0.65 s after the start, from 1.05 s (one machine, delays of 65 to 140 ms, one run each) |
| Replicas that had just met waited for the next ping | Ping on the greeting | |
| The coordinator of a cold start held a pre-vote and a vote | It leads the first term, for which nobody can campaign | 625 to 495 ms (consensus tests, 200 seeds) |
| Whole logs crossed the oceans twice, on new connections | Send the entries that the receiver lacks | With the rows above, on separate machines at full size: a leader after 0.7 s, from 3.7 s (one run each) |
| A new leader refused blocks with lifetimes until it had counted time for 400 ms | Followers count too | With the next row, the last late request after an outage began at 0.3 to 0.5 s, from 1.4 s (simulator) |
| Blocks from before the outage had lifetimes too old to anchor, and were offered until the term looked slow | The first such anchor ends the term | |
| A node refused renewals while it came back, and clients backed off | It holds them for up to 2 s | Derives late for 1.15 s, from 1.60 s (one overloaded machine, one run each) |
| A renewal that had timed out paused for 500 ms more | The pause counts from its start | |
| Nodes shunned for 1 s a replica that had only lacked a quorum | Its first ready pong clears that | |
| Nodes woke from a stall, found their forwards old, and had the sequencer replaced | A node's own pause does not count | |

The count of time also mattered when a frozen region thawed: the lead moved back to it 2.5 s later, and writes with lifetimes
stalled then. In the simulator the other regions now see no late request.

## What remains
A cold start is five round trips to the farthest replica once TCP and TLS are up, and then a node's confirm and a lease follow.
Dropping the second round of promises would save one, and [loses commits](restart-the-registry-from-untrusted-disks.md). A key
node can't open its store meanwhile, since only a confirmed registry gives it the keys.

## A second pass
Derives were still late for 1.6 to 1.8 s, although the registry had a leader after 0.65 s. Traces showed four more waits in a row.

| Wait | Change | Effect |
|---|---|---|
| A node learnt of its majority only in answer to its *next* report of links, 300 ms on, and reported no more once blocks moved | The replica answers the last report as soon as the others make a majority | With the next row, requests were late for 0.4 to 0.5 s after 12 s down, from 0.8 to 0.9 s (simulator) |
| A term whose blocks could never be anchored still got a new leader's 300 ms of grace | It ends at once | |
| A held renewal polled until the node served, and then began a round, often at a far replica | The nonces wait in the node, and go with each new try. The polling is gone | Leases had come 0.28 s after the nodes served (one machine, one run) |
| Replicas that had met waited a round trip for each other's reports | Each sends its own unasked | 40 ms, by reckoning |

A dial's longest back-off went from 500 to 250 ms, so that the nodes' links and reports are there before the leader is.

On one busy machine (`outages.toml`, 9 nodes), derives then stayed late for 0.66 and 0.83 s. In the quicker run the leader was there after 0.62 s, the nodes served after 0.66 to 0.73 s,
and nine in ten of the waiting derives were answered by 0.86 s. So the target of 0.5 s is missed, and what is left is the cold start: three round trips to meet, and three more to form and commit.

## On a quiet machine
The lab's load had been a part of those figures. With one thread of it, derives stayed late for 4.3 s after a restart of all nodes, while the load ran 1.4 s behind; with four, for 0.8 s.
These are single runs of `outages.toml` and `shocks/nodes-restart.toml`, with 600 clients and six or eight threads of load.

| After | Derives stayed late for |
|---|---|
| 10 s without the registry, 9 nodes | 0.44 s. On a busy machine 0.51 and 0.76 s |
| A restart of all 9 nodes | 1.67 s. They served after 0.64 to 0.85 s |
| A restart of all 3 nodes, with 5 million secrets of 1 KB in the page cache | 1.58 s. They read after 1.1 s |
| A stall of every process for 3 s, and for 10 s (`shocks/stalls.toml`, 9 nodes, a busy machine) | None, and 0.17 s |

Nothing in the cold start was changed. In the logs of one run the leader was there 277 ms after it had met the last replica, which is its three round trips of 80 ms and three syncs.

## Reads that went by the old time
A process test failed once in 24 runs on a busy machine: after a restart a week later, a read gave a secret that had ended six days before. It was no slow client, as we had guessed.
The first block was anchored 44 ms after the leader was there, while cluster time waits for the replicas' votes, which may be 250 ms apart, and for the members' reports.

| Way to close it | Why not |
|---|---|
| The leader anchors nothing, and finds no majority, until it has counted time | Keys and writes would wait too, and for good if the votes can't come |
| A node hides what its own clock says has ended | A host's clock would decide an answer |
| **A node whose clock is far ahead repeats a read's confirm until cluster time moves** | Chosen. A wrong clock costs one wait of half a second |

The test then passed 100 times in 100, on a machine that was about half as busy. A certificate that expired during the outage still gets keys and writes for that moment.

## With the whole fleet
On 60 machines with 3 cores, 5 million secrets and 40,000 clients (c562d07, one run), derives stayed late for 7.0 s after every key node restarted. That misses the 3 s, and 0.2.0 had taken 5.7 s on other machines.
The late share in each second was 98, 74, 41, 23, 12, 3 and 0.7%. Stores took 1.2 to 5 s to open, 3 at the median. The two nodes that I looked at had no core to spare for 4 s, and the load's machines had little.

So deriving while the store opens does not help while that open and a whole fleet's handshakes want the same cores. Opening at a lower priority would put keys first and reads later. It has not been tried.
