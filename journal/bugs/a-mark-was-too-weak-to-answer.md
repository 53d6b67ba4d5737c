# A node's mark could not stand in for its log

**Found by** models, as testers, on real processes. The first two were known issues.

| How it showed | Cause | Fix |
|---|---|---|
| A node without keys lost power within a second of a write, and did not object to its loss | [The mark](a-node-without-keys-could-not-tell.md) was synced once a second | It is synced each time |
| A node without `view` and `keys` stopped the cluster, and no recovery could open its log | The file that objected did not lead to the keys | The mark's file has a copy of `keys` |
| One bad sector on one node held up a cold start for 122 s, or for ever | The roll call waited for its log, and it gave that sector up only once blocks were stored | After five tries it answers with its view and its mark, and no links |
| A recovery waited for members that had answered, and were paused before they got their keys | It took only a disk for an answer | From format 6 it takes a mark too |

A mark counts as an answer only if it is from the node's last boot. Release 0.5.0 writes none, and may have run in between.

**What stays.** A disk that 0.5.0 last wrote has no mark, and nothing else that opens without keys. A mark says nothing of [a block that was only stored](a-cold-start-dropped-a-stored-write.md).

**Cost.** A second sync with each sync of the log that follows a write, and that write waits for it. The machine was too busy to measure that. A mark inside the log's segments would need none.

**Tests.** `a_power_cut_takes_no_mark`, `a_nodes_mark_leads_to_its_keys_too`, and `a_member_that_cannot_read_its_log_answers_with_its_mark_unless_that_is_old`.
