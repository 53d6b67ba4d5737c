# Writes in one round trip

## Problem
A write across regions took two round trips from the sequencer: one to store the block on a majority, and one to anchor
its hash. With round trips of 65, 80 and 140 ms, the median write took 201 ms, where a read takes 70.

## Options
- **Anchor the hash early, as an intent.** After a crash, a block that no disk has was either never stored or rolled back,
  and nobody can tell. Processes that stayed alive could swear that they never saw it, but after a total power loss under
  load none has, and that is the case that must restart unattended. Reads would also wait to learn each intent's fate. Not built.
- **Relays report to the replicas of their own region.** A replica's ack of the Raft entry would stand for its region's
  storers. But a new leader commits any entry in its own log, so an entry could commit with one region's evidence. It needs
  changes inside Raft's commit rule. Not built.
- **The registry orders all data.** One round trip at any rate, but every byte goes through five more disks and the thread
  that answers confirms. Not built as such; the option below is this one up to a limit.
- **The registry carries a short tail of sealed blocks.** Chosen. The commit that moves the head also keeps the block, so
  nothing is ever anchored and absent. The ordinary anchor follows, and lets the registry drop what a majority has. Membership
  rules did not change: they speak of the stored height, and the tail covers the rest.

It is used only where a quorum takes over 15 ms and there are several regions, and only while at most 256 KiB is unstored.
Past that, the sequencer just stops carrying, and the old path is still running underneath. No liveness depends on it.

## Numbers
`kedge-lab run testing/workloads/write-burst.toml`: 9 nodes in three regions, on a quiet 32-core AMD EPYC. Tag `first-working`
(two round trips) against 33ae0b0, alternately, three runs each. Each cell is the range over the runs, in ms, of the
phase's mean per-second percentile. No request was late in any run.

| Writes a second | | Put p50 | Put p99 | Get p50 | Get p99 | New client (lease) p99 |
|---|---|---|---|---|---|---|
| 1,000 | Two round trips | 201–248 | 224–331 | 70 | 94–96 | 91–92 |
| | Carried | **135** | **158–160** | 70 | 93–94 | 91–94 |
| 2,500 | Two round trips | 201 | 220–226 | 70 | 94–95 | 91–97 |
| | Carried | **135** | **163–168** | 70 | 94–98 | 91–97 |
| 15,000 | Two round trips | 206–210 | 246–331 | 71–75 | 99–205 | 96–193 |
| | Past the limit | 205–208 | 243–255 | 71 | 97–113 | 93–113 |

Reads and leases don't notice, even at 2,500 writes a second, which is near the most that the registry will carry. The
registry's leader pays: 12 CPU-seconds a run against 10, 218 MB of traffic against 33, and 58 MB resident against 32.

## Does it keep the seal?
The registry gets ciphertext under a key from the master secret, which it never has. It hands the tail only to a process in
the view, after a quorum round, and the node takes no block whose floor is above its own view.

## Wrong guesses
- "After a skipped block, carrying resumes by itself." Under steady load the next block's parent is never the head, so it
  would never have resumed. The sequencer sends the whole unstored chain, or nothing.
- "The sequencer's word that a majority has stored a block can stand for an anchor", as the sign of life that keeps a node
  serving. The simulator showed nodes serving with no anchor for over 8 s, in 5 of 600 seeds. Only the registry's word counts.
- **"Joiners are unaffected."** A joiner starts its copy at a peer's applied head, and its ack says that it has everything
  since. That head can now be above the stored height, so the joiner counted towards a block that it had skipped, and a write
  was acknowledged with 3 disks of 6. One seed in 3,000 found it. My first fix, starting the copy at the stored height,
  wedged 4 seeds in 8,000, most likely because the source no longer had that block. Now the joiner withholds its ack instead.
- A bare "height H is stored" can outlive its term and vouch for another block at that height. It travels with its term. The
  model breaks in 6 steps without that.
