# Policy as a file

A model that set up 2,000 apps as a new user made 2,000 proposals for their roles. An order lapses after 1,024 others, so 976 had lapsed before the second admin had signed them.

## What the order holds

| Design | Why not |
|---|---|
| Many orders in one proposal's file | Not atomic, and they still push each other out |
| The whole file | Any change anywhere would make it stale, and a change of one line would send everything |
| A list of any orders | The type would be recursive, and a replica decodes it before it has checked the caller. A file could also carry a restoration |
| **The difference, as a list of seven kinds of setting** | Chosen. The registry plans each with the function that plans its single order, so the rules exist once |

The command finds the line of a refusal by running that planner on ever shorter parts of the list. So it repeats none of the registry's limits.

An app that the file leaves out is left alone, and is no difference. To strip its roles would make a truncated file an outage, and to count it would keep `plan` from ever passing after `apply`.

A missing line first meant the default, so leaving out `keep_deleted` erased the app's kept secrets, with only a line in the plan to say so. A missing `versions` or `max_bytes` dropped old versions likewise. Keeping the present value would let `plan` pass for a cluster that differs from the file. So a missing line that would lower a limit is now a mistake, whose message has the line to add.

## Stale proposals
A single order lapses even if its setting has come back to the old value, since each record of the admin log names one topic. This order has thousands. One topic for all policy would have made any two teams' proposals cancel each other. The state now keeps eight bytes of each such topic, with the record that last set it, for as long as an order can live.

## Size
The first version raised the registry's limit for this order. A test with 5,000 apps passed, and a run with slightly longer names failed: a link takes only 1 MiB from a caller that it has not checked, which is 70 bytes for each of 15,000 roles. That limit protects the replicas, so it stays, and the list is deflated instead. It is inflated only for an admin, and to 12 MB at most.

## What clients notice
The target was 5,000 apps with three roles each, by two admins, in under 10 s and with no client late. The time was never in doubt. But the registry plans an order on the thread that answers quorum checks. On ten cores of its own, the first version took 0.9 to 1.0 s, and the slowest derive 161 to 194 ms, with none late in four runs. The profile was flat, with allocation on top.

It was planned six times: for four previews, at the replica that took it, and in the log. The command now makes the previews itself, the log records a stale order's refusal so that no replica need plan it beforehand, and losses are spelled out only for a preview. That showed no gain: on the same cores, in six later runs, the slowest derive took 133 to 300 ms, and 5 of 17,972 were late. So the wait is probably the log's own planning and the nodes' work. On shared cores with a load of 77, it took 176 to 297 ms, and two reads failed in one of six runs. All replicas stall together, so a node takes itself for cut off: with 12,000 apps on such cores, requests waited up to 1.5 s, and both refusals said that the node could not reach a majority of the registry. So that version missed the second half of the target.

## Planning ahead
"The profile was flat" was wrong. With frame pointers, a replica spent 40 of a job's 175 ms in one loop: each new app scanned its leaf, of about 256, for a place to split it. It did so twice, since the plan applied the changes to a copy and the commit applied them again. Each key node did it once more.
The list was also inflated a second time, only to describe it. Mending those about halved the wait in one region, and I thought the target met.

Across regions it was not. All replicas still stopped together for 45 to 130 ms, of which up to half went to page faults. There a node allows a pong only 50 ms before it [takes itself for cut off](a-cut-or-an-election.md). Its 503 sent simple clients abroad, where they were late for seconds.

| Option | |
|---|---|
| Less memory, and fewer look-ups | Argued. Even without page faults it took 45 ms, and it grows with the file |
| Stage the changes in pieces, and switch at the end | Argued. It would spare the key nodes too, but needs new commands and a new format |
| Let the log wait for a thread | Argued. A quorum check must know of every commit, so it would wait too |
| **Plan on a thread before the order is proposed** | Built |

The replica that takes the order sends its first copy to all, in the message that only the leader used to get. Each *rehearses* it, and the leader ignores copies until its own plan is ready. The next copy comes after 300 ms anyway.
The log uses that plan only if the view is still the very one that it was made from, and otherwise plans as before. So a join or another order in those 300 ms brings the old wait back, and nothing worse.

Three runs of each build in turn, without link-time optimisation, on eight cores of a busy machine. Across regions, the lab had six nodes, five replicas and 90 clients, of which half were simple, and both files were applied in each run.

| 5,000 apps | Before | Less work | And planned ahead |
|---|---|---|---|
| One region: the slowest derive while they are made, ms | 477, 584, refused | 116, 124, 154 | 32, 45, 85 |
| While every role changes | 230, 316, 191 | 188, 153, 233 | 71, 71, 69 |
| A job, s | 1.4 to 1.7 | 0.8 to 1.2 | 1.0 to 1.7 |
| Across regions: late plain derives, of 2,453 | 256, 297, 262 | 260, 7, 75 | 0, 0, 0 |

A replica now stops for about 15 ms, and 2 more for each node that it tells. A key node stops for 12 to 39 ms. With 15 nodes and a release build, nothing was late in one run, and the slowest derive took 135 ms.
