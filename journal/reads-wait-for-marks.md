# A read waits for the mark of what it read

## The problem
A node *marks* a block when its disk records that the block was anchored. [Writes already waited for that](bugs/the-last-write-before-a-power-loss.md). Reads did not, so a value could be read at one node, and then be undone
when the power failed and the registry lost its last moment. The simulator showed it within 30 seeds.

## Options
| Option | Cost | Verdict |
|---|---|---|
| Apply a block only once its mark is durable | Under a steady load of writes, every read waits for a sync | No |
| Serve the last marked state | Another node may have acknowledged the newer write, so this breaks P2 | No |
| Refuse a read of an unmarked key, and try again after the mark | A key that is written all the time is never marked when it is read | No |
| Compare the version that was read with the marked one | Misses "not found", which has no version, and changes to a history | No |
| **Read, then hold the answer until the last change of its key is marked** | One hash for each read and each effect | Chosen |

## The design
The gate has a table of 16,384 atomic counters, by the key's hash. The node writes it *before* it applies a block, and a reader looks *after* it has read, so no lock is needed and a race only makes a read wait.
Keys that share a slot wait for each other: with 500 unmarked keys, 3% of other reads. The counters number the process's changes, since heights and versions can fall in a recovery.

- Pages and watches name the version of the whole state, so they wait for every unmarked block.
- The version that the library gets with "not found" is the marked one.
- A named key with an unmarked change is not unlocked under a lease. The request falls back to a confirm, and waits.
- A member reports a new generation's seed only once it has marked it, so a majority has before any key is derived.
- Failed conditions are receipts, and so waited already.

Every node now syncs the mark of each block with effects, and not only the nodes with a waiting writer. Syncing on a reader's demand would save that on nodes that nobody reads, but needs a message to the node's thread, and starts the sync later.
Empty blocks still cost one sync.

A hung disk must not hold reads, so the writes' exception holds for them too: after 100 ms, a majority's storing of a later block stands in for the node's own mark. With neither, the read is refused when a confirm would time out.

**Tests.** `node/tests/rules/unmarked.rs`, and the simulator's script of a write that was only read.

## What it costs
`kedge-lab run testing/workloads/reads-beside-writes.toml` sends 30,000 gets, 2,000 puts and 200 lists a second, on skewed names, to five nodes.
It ran four times on each build in turn, on an idle machine of 32 cores. Milliseconds, as median and range:

| | 22fe5257 | d70c235e |
|---|---|---|
| Get, p50 | 2.7 (2.6 to 2.9) | 2.85 (2.7 to 3.0) |
| List, p50 | 2.85 (2.8 to 3.0) | 3.75 (3.6 to 3.9) |
| Put, p50 | 6.1 (5.8 to 6.3) | 6.1 (5.8 to 6.3) |
| Get, p99 | 203 (45 to 340) | 266 (64 to 325) |

So a list, which waits for any unmarked change, takes 0.9 ms longer. A get's change is within the noise, and the tails vary too much to show anything. Every request was on time.
The second build has other changes too, so this is an upper bound. [The cost in CPU](one-way-for-a-request.md#release-builds-on-an-idle-machine) was not split between them.
