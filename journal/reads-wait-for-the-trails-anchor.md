# Reads wait for the audit trail's anchor

A host can cut from a trail whatever the registry's log lacks. A record gets there in four steps: the sealer, the node's report, the replicas' news, and the leader's command. Only the first was bounded by a clock that no one host controls. [A stopped clock](bugs/a-stopped-clock-hid-reads.md) stalled the second, and a replica's host could stall the other two.

## Options
| Option | Verdict |
|---|---|
| Drive each step by cluster time | Done for the report, since it keeps such a node serving. It proves nothing, since a host can drop a message |
| The registry answers a confirm only once it has committed the head in it | It needs no clock at all. But it costs a synced write for each round, where a round now touches no disk |
| The registry withholds confirms from a node whose head is old | It can't tell an idle node from a silenced one, and would stop derives too |
| Bound the count of unanchored records | No clock either. But a bound that lets a busy node through an election is hours of a quiet one's reads |
| A confirm names the anchored head, and reads wait while an older one is not covered | Chosen. It checks the end of the way, so no step needs trust |

## The rule
Each confirm dates the newest sealed head. Reads and uses of keys wait while a head is unanchored 4 s after its date, or while this process has no anchored chain. With the sealer's 2 s, a host can cut 6 s worth.

- **Why 4 s.** By the timers, a head is reported within 400 ms, anchored within 250 ms and a commit, and named by the answer to the next report. That is about a second. A leader whose disk or clock stops takes up to two more to replace.
- **Why a confirm dates it.** Cluster time leaps after an outage. By its records' own times, all that was sealed meanwhile would be overdue at once, just as the service returns.
- **Which time.** A log that stands still stops cluster time, and the anchors with it. So the count goes by [both ends](bugs/a-slow-clock-stopped-the-trails-count.md) of the span that the replica takes from the others' votes.
- **Only answers to reports name it.** Finding a chain walks up to 8,192 heads. That is four times a second for each node, and not with each of a thousand confirms. While reads wait, the node reports every 50 ms.
- A read pays one more atomic load. A derive pays nothing.

## Measured
One run each of the lab, with a debug build on a busy machine: five nodes and three replicas in one region, and 300 reads a second. Nothing was timed across regions.

| Fault, for 8 s | Reads |
|---|---|
| In turn, the registry's leader is killed, is paused, has its clocks frozen and has its disk filled, and the sequencer is killed | All 27,009 on time. The slowest took 272 ms, and p99 was 2.9 ms |
| All three replicas are paused, and later every server loses power for 4 s | None was late after either had ended |

## Costs, and what stays
Reads now stop after 4 s if most replicas' disks hang while those replicas still answer. They went on before. The node can't tell that from hosts that hide reads, and writes have stopped by then too. Under syncs of 2 s, though, [reads stop first](testing-0.7.0-reads-restores-and-the-agent.md).

If most replicas' clocks stand still, so does cluster time, and the bound with it. Derives, refusals and logins don't wait.
A chain is closed at a planned stop and at a new key. Within the 6 s after that, a host can hide the kill too. Waiting for an open chain's anchor would end that, and make each change of keys hold up every node's reads.
