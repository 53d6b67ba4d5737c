# Anchor the data in the registry

## Problem
A write must be on a majority of up to 200 nodes, and no later read may be older, although any host may put back an old
disk. Systems that face the same threat (Signal's SVR2, CCF) never resume from disk, so they can't restart unattended
once a majority is lost.

## Options
These were weighed before any code. Waits are computed, in ms, for clients in east / west / EU with round trips of 65,
80 and 140 ms.

| Option | Write | Read | All disks rolled back | Other cost |
|---|---|---|---|---|
| Vector clocks and gossip | local | local | Old data is served | No linearizability even without faults; metadata grows with writers |
| Leaderless quorums | 2 round trips | 1 or 2 | Old data is served | 101 nodes a request; no compare-and-set |
| Raft among the key nodes | 65 / 130 / 145 | the same | Not noticed | Elections among 200 |
| The registry's leader orders the data | 65 / 130 / 145 | 65 / 65 / 80 | Refuses | All data crosses the registry, and write bursts delay confirms |
| **A sequencer whose blocks' hashes are anchored** | 130 / 195 / 210 | 65 / 65 / 80 | Refuses; one good disk restores service | One more round trip a write |

## Choice
The last. Writes are under 1% of requests, and the registry stays small and never sees data. It does put the registry on
the path of every read and write. The extra round trip was [later won back](writes-in-one-round-trip.md) at ordinary rates.

## Wrong guesses on paper
- Anchoring the hash while the block is being stored looks free. After a crash, "never stored" then looks like "rolled back".
- Checking only the term of an anchor lets two reordered anchors move the head backwards.
- "Count the members that are caught up" means nothing while the head moves. An ack must cover every earlier block.
- Dropping silent members by itself would let a hostile network shrink the quorum.

## What building it changed
- **Results travel in blocks.** A reply from the sequencer to the forwarding node would need its own retries, and a check
  that the block it names was the one anchored. A receipt inside the block needs neither: the node applies only anchored
  blocks, so it can't release a result early, and the same receipts are what the next sequencer needs to spot a retry.
- **An effect carries the key's whole new record**, not the change. A node in the middle of a copy can then apply new
  blocks to keys that it has not yet received.
- **Promotion and removal happen inside an anchor.** As messages of their own they spoke of a head that had since moved
  ([what the models found](what-the-models-found.md)). The cost is that the sequencer must now and then hold an anchor for a
  far joiner, which is never among the first majority.
- **A late claim could have anchored a secret that nobody holds.** Claim A is replaced, its holders wipe it, and the
  network then delivers the old claim and holding reports again. The registry now never accepts the same claim twice.
- **A disk that is ahead of the registry** means either a rolled-back registry or a recovery that accepted a loss. Versions
  resume at `era << 40`, so a block's own header tells which era made it, and so which of the two it is.
