# Writes

Part of [the journal](../README.md), newest first. `journal/index.py` writes this page.

## Decisions
| Entry | Release | Status |
|---|---|---|
| [Fewer blocks, and fewer hand-overs](../fewer-blocks-and-hand-overs.md) | 0.8.0 | current |
| [A backlog on a cold link](../a-backlog-on-a-cold-link.md) | 0.8.0 | current |
| [Two syncs at once](../two-syncs-at-once.md) | 0.7.0 | current |
| [Cuts between key nodes: every rule, and the waits](../evidence/cuts-in-detail.md) | 0.7.0 | current |
| [A read waits for the mark of what it read](../reads-wait-for-marks.md) | 0.5.0 | current |
| [A longer way, or a queue](../a-longer-way-or-a-queue.md) | 0.5.0 | current |
| [Values from the first node](../values-from-the-first-node.md) | 0.3.0 | rejected |
| [Two ways for a block](../two-ways-for-a-block.md) | 0.3.0 | current |
| [One admission for writes](../one-admission-for-writes.md) | 0.3.0 | current |
| [A write, off the sequencer's thread](../a-write-off-the-sequencers-thread.md) | 0.3.0 | current |
| [A put on the record's bytes](../a-put-on-the-bytes.md) | 0.3.0 | current |
| [Writes at saturation](../striping.md) | 0.2.0 | current |
| [One round trip from every region](../a-write-from-every-region.md) | 0.2.0 | current |
| [A write from a lost future](../a-write-from-a-lost-future.md) | 0.2.0 | current |
| [One app's flood of writes](../a-flood-of-writes.md) | 0.2.0 | replaced by [One admission for writes](../one-admission-for-writes.md) |
| [A connected majority](../a-connected-majority.md) | 0.2.0 | current |
| [Writes in one round trip](../writes-in-one-round-trip.md) | 0.1.0 | current |
| [Too many writes](../too-many-writes.md) | 0.1.0 | replaced by [One admission for writes](../one-admission-for-writes.md) |
| [What limits writes](../the-sequencers-thread.md) | 0.1.0 | current |
| [The relay tree](../relay-tree.md) | 0.1.0 | current |
| [A write sent again to a revoked sequencer](../a-write-sent-again.md) | 0.1.0 | current |
| [A shorter write](../a-shorter-write.md) | 0.1.0 | current |

## Bugs
| Entry | Release | Status |
|---|---|---|
| [A write that had applied got 429](../bugs/an-applied-write-got-429.md) | 0.8.0 | current |
| [A writer over 250 ms away still starved](../bugs/a-very-far-writer-starved.md) | 0.8.0 | current |
| [A repeat with a condition was another write](../bugs/a-repeat-with-a-condition-was-another-write.md) | 0.8.0 | current |
| [A plain write was born too late](../bugs/a-plain-write-was-born-too-late.md) | 0.8.0 | current |
| [A far writer starved beside near ones that made the same write](../bugs/a-far-writer-starved.md) | 0.8.0 | current |
| [Far regions lacked the end of a tail](../bugs/far-regions-lacked-the-end-of-a-tail.md) | 0.7.0 | current |
| [A dropped write could outrank the first write of the next term](../bugs/a-dropped-write-outranked-the-next-term.md) | 0.7.0 | current |
| [One cut-off holder stopped a connected majority](../bugs/a-cut-off-holder-stopped-a-majority.md) | 0.7.0 | current |
| [A node applied its old copy of blocks that had been proposed again](../bugs/a-node-applied-its-old-copy-of-a-tail.md) | 0.6.0 | current |
| [Two joiners that were sent back too soon](../bugs/joiners-after-a-recovery.md) | 0.5.0 | current |
| [Behind random cuts, writes waited longer than the tests admitted](../bugs/slow-behind-random-cuts.md) | 0.4.0 | current |
| [A returning node dropped blocks that it had acknowledged](../bugs/returning-node-drops-its-blocks.md) | 0.4.0 | current |
| [A new node that reached no peer stopped writes at each try](../bugs/a-needed-joiner-that-reaches-no-peer.md) | 0.4.0 | current |
