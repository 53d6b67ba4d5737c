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

It was planned six times: for four previews, at the replica that took it, and in the log. The command now makes the previews itself, the log records a stale order's refusal so that no replica need plan it beforehand, and losses are spelled out only for a preview. That showed no gain: on the same cores, in six later runs, the slowest derive took 133 to 300 ms, and 5 of 17,972 were late. So the wait is probably the log's own planning and the nodes' work. On shared cores with a load of 77, it took 176 to 297 ms, and two reads failed in one of six runs. All replicas stall together, so a node takes itself for cut off: with 12,000 apps on such cores, requests waited up to 1.5 s, and both refusals said that the node could not reach a majority of the registry. So the second half of the target is missed. Planning on another thread has not been tried.
