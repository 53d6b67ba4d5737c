# A gap did without members that a rival had used

[An earlier page](replicas-that-were-declared-dead-run-on.md) has the bug, and the proof that every fix costs something. It left the bug open. A model that tested 0.7.0 then read older values in three scenes on real processes, in 3 of 3 runs each, and built this fix.

## The cause
After a gap, the roll call ended once most members had run on. But a recovery that has declared the group dead need not have heard any of those: it may have accepted their loss, or had disks from before they joined.

## Options
Each set of members that may serve after a gap must meet each recovery that may go on. All that is left to choose is which sets those are.

| Option | Verdict |
|---|---|
| The whole roll at each gap | Any restart of a replica during a region's outage stops the cluster |
| The cold start's short cut | The same, at the default minimum |
| A time limit on the gap | Servers' clocks would decide a promise |
| `--dead` needs half of the members | No recovery once most are gone. And old disks name other members |
| **A gap may do without one region's members, and a rival begins only with members of two** | Chosen |

A new group may have a rival while half of the slots, rounded down, have no process in it. Until its first block it then anchors nothing on one region's word, carries nothing, and replaces no replica. Both rules are the leader's, so they hold at format 7 too.

The review of the prototype added three things. Nodes that have left count by their regions, since [old disks name them](old-disks-had-other-members.md). Disks from a time with the standing excuse need no second region. And a carried block could have been read on one region's word.

A model that tested the fix found two faults in it. `witness set` lifted the rule, although the replicas that ran on would never ask those witnesses. That order now waits for the first block too.
And the rule held only from three regions. The install guide's first three nodes are in two, so that cluster stopped at a gap ever after. It now holds from two, and so a cluster in two regions pays the second price below.

## What it costs
Without witnesses or the standing excuse:

- A gap waits for the members that are off if they lie in two regions, together with all nodes that have ever left. It also waits if more than one of them was a member while the cluster had one region, witnesses or the standing excuse. Then the cold start's short cut is all that is left.
- A recovery with a bare majority of the replicas and only one region's members waits for a second region, or one more replica. If all those machines are destroyed, the admins sign `node excuse --accept-loss`, as `status` says.

In a cluster that began in several regions and has lost no member, any replica can still restart while a region is down.

**Tests.** `after_a_gap_…` in the registry's rules; `they_call_the_roll_although_most_members_run_on`, `one_region_does_not_go_on…` and `any_replica_can_restart_while_a_region_with_two_is_down` in the simulator.
