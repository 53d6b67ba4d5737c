# Mending 0.7.0: what is done, and what to take next

Commit 258fb042 is release 0.7.0. The work after it was kept, and [its fields moved to format 8](bugs/format-7-changed-after-its-release.md). `testing/cases/tests/cases.toml` lists the open bugs that have a case, by rank, and the known issues have the rest.

## Take these first
1. **What the last testers found:** [a lost write](bugs/a-cut-off-leaders-head-hides-a-write.md), with its twins for orders and for `recover`; a keeper's withdrawal that [two restores undo](bugs/a-precaution-passed-for-an-ending.md); and a dead node's reads that an export leaves out. The first may need format 8, so it can't wait. Then the fixes that [no tester has seen](#what-testers-found).
2. **The four older ways to lose a write.** [The roll call's model](a-model-of-the-roll-call.md) has the price of two, and what failed for strangers.
3. **The failures below that are not traced.**
4. **What the work on speed made worse or left.** [The highest rate of writes](fewer-blocks-and-hand-overs.md#result) is a tenth lower than 0.7.0's, and has not been profiled. [Side connections](a-backlog-on-a-cold-link.md) are new, and not settled behind short queues. [A second region's restart](where-the-time-goes.md#a-second-region-restarts) swamps the third. In [a network that keeps pausing](the-seconds-after-a-fault.md#a-killed-or-frozen-region-where-packets-are-the-limit), clients do worse than 0.7.0's. The rig's cut, crowd, surge and two regions, `grey/` and `write-saturation.toml` have not run since.
5. The rank 2 cases, the known issues under overload, and the [checks that are owed](changed-checks-since-0.7.0.md#weaker-since-then).

The changes of format that were planned are made. By their reader's estimate, five small bugs would need one more each, and none was tried: `new_papers_outgrow…`, `a_stranger_that_has_lost_its_view…`, `an_abandoned_removal…`, `a_blob_with_an_altered_name…` and `a_later_backup_holds…`.
`an_accepted_loss_shows_no_noted_write` needs none: `resumption` should ask for agreement when a node's `noted` or `highest_stored` is past the tip.

Without witnesses, restarts wait more often than in 0.7.0, and the model won nothing back. It showed that no rule can spare two dead members, or one once another has left.

## What testers found
Fourteen models tested the real programs. Six looked for new bugs, and found 41. Eight aimed at fresh fixes, and found 53. So most fixes were incomplete at first. Keepers and repeats were the worst: five losses or holes came from their second form itself.

Six more aimed at the changes of format and the work on speed. They found 14 bugs, of which at least six came from those changes. Five are open, and all five are older.

**No tester has seen** the mends of those finds, or of the four testers' before them, nor these:

| Fix | Aim at |
|---|---|
| Keepers and repeats, in their third form | Bonds across recoveries, the first order after the raise, repeats through Vault's interface, and a change of sequencer while the same writes wait |
| The audit export, and the stewards' second form | Cursors across an eviction, deposits after rollbacks, 7,000 past nodes, and stewards of 0.7.0 |
| Probes, `status` and slow clocks | Racing clocks beside a dead replica, and readiness after restarts |
| Ended tokens outside the epoch | Leases and stands across recoveries |
| Wiped memory, and taps at other nodes | Peak memory, and crowds in a full network |
| A far writer's longer turn | Many near writers of one value |
| Only read by a tester: held reads, a term's first blocks, a newcomer's entries, gathered writes, one wake-up for a sync, and `status`'s line on restarts | Slow opens, hung files, and zones a few milliseconds apart |
| Side connections | Short queues, lossy links, few open files, servers of 0.7.0. Their greeting has no fuzzer |
| A lapsed order, and the witnesses' last order | Any double rollback |

The first form of one late fix, which heeds a former member's note, made a recovery wait for every removed node that could not open its disk. Only the full run of the tests showed that.

Most new tests were seen to fail without their fixes. Those of teams' files and ended tokens in Rust were not, nor the simulator's three scenes of the trail's anchor. Most new tests of real processes did not get ten runs.

## What was run
| Check | Result |
|---|---|
| 6,000 disasters, half with witnesses, on 915d7564 | No older answer. Five failed |
| 10,000 ordinary seeds from 31000000, on a5d66f96 | No wrong answer. Two failed |
| 1,000 disasters from 32000000, and 1,000 with witnesses from 33000000, on a161e500 | One lapsed order, and **one lost revocation**. Both are mended |
| 6,000 disasters from 34000000 and 35000000, half with witnesses, and 800 lasting seeds, on 24be47ac | None failed |
| 4,000 ordinary seeds from 36000000, likewise | One [late answer](bugs/a-held-answer-left-a-node-that-had-stopped.md), which is mended. In 36002394 an admin had to overrule a doubt |
| 6,000 disasters from 38000000 and 39000000, half with witnesses, on fd12b74b | No older answer. Four failed, and are below |
| 1,500 ordinary seeds from 40000000, likewise | No wrong answer. One failed |
| A tester's cluster from 60 nodes to 200 and back, with slow, full and failing stewards, on 1ef14a79 | All 4,245 requests were in the export. Seven of 140 leavers exited with 1 |

The fuzzers of whole requests ran for ten minutes each, in Vault's and in AWS's protocol, and found nothing.

Not run since the work on speed: lasting seeds beyond CI's share. Never run: all mutations, libFuzzer, and earlier releases' cases.

## Failures that are not traced
Seeds are dealt anew by most changes, so replay each at its commit.

| Failure | What was seen | Inferred |
|---|---|---|
| `a_later_backup_with_no_new_version_retires_once`, once on a161e500, at a load of 150 | After a retirement was taken back, `restore --key` did not say that the version stays in use | A stale read, or an import that applied again, would explain it. 457 more runs passed, most on three or four starved cores. The test now shows what was said |
| Seed 23000605, on 915d7564 | Nodes that an accepted loss gave up objected to it, and stopped the cluster | The admin's clock was 5 minutes fast. That is a known kind, which the oracle did not recognise |
| Seed 24001858, likewise | The oracle says that a recovery went on unasked, 0.1 s after the replicas had a leader again | Its end was in the log before they were killed. Nobody has checked that, so the oracle is unchanged |
| Seed 39002820 with witnesses, on fd12b74b | A recovery dropped a revocation that the oracle took for witnessed | An emptied registry logged it at epoch 3, before it knew of any witness. It had adopted a view 33 ms later, when the oracle looked whether it was blank. By reading, the command says "In the registry only" there. Nobody has checked that, so the oracle is unchanged |
| Seeds 38000475, and 39000755 and 39001096 with witnesses, likewise | A recovery was still going on after 90 s | Each was making progress. The first wasted an order on a revoked node, the second took five orders that each waited 15 s, and the third waited for a garbled disk. The 6,000 before had none, so the recoveries' new doubt of epochs may have made them slower |
| Seed 40001309, on fd12b74b | An idle second had two questions | Only its message was read. It is that of the next |
| Seed 31009054, on a5d66f96 | An idle second had two questions | A node that served through its peers was at 97% of a copy, at one piece in 0.53 s. It was slow, and not stuck |

## What the fixes cost a healthy cluster
`kedge-lab bench --only derive,get,put,put_plain,list --seconds 4`, with three nodes on one idle machine of 32 cores. Release builds took turns, three times each. Figures are thousands a second: the median, and the range.

| | 258fb042 | fb521f57 |
|---|---|---|
| Derives | 3,456 (3,062–3,699) | 3,051 (2,802–3,508) |
| Reads | 405 (401–470) | 415 (409–458) |
| Writes | 40.4 (38.1–44.2) | 39.9 (38.7–44.2) |
| Plain writes | 22.0 (19.8–22.3) | 21.2 (20.1–22.9) |
| Lists | 30.3 (27.1–31.7) | 28.3 (28.3–30.4) |

All ranges overlap. The derives' median is 12% lower, but for each second of CPU it is 785,000 against 765,000. This says nothing of faults or regions.
