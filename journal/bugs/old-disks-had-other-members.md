# Old disks had other members, and another minimum

**Found by** [a review](replicas-that-were-declared-dead-run-on.md#a-find-on-the-way-a-higher-minimum), and shown on real processes by a model that tested 0.7.0: an acknowledged write was read older in 4 of 4 runs.

## What happened
Three founders are joined by four nodes, and the admins raise the minimum to 7. The four are cut off. The replicas and the founders start from early snapshots, and acknowledge a write.
The founders stop, and the replicas get their later disks back. Three are no majority of seven, so the four skip the roll call.

## The cause
The short cut asked whether those that had not run on could have stored a write by themselves. It judged that by the present view, which old disks need not share. I looked for everything else that it took from there:

| It assumed | But old disks may have |
|---|---|
| The present minimum | A lower one, or 1 |
| The present members | Members that have left since. One dead founder and two removed ones are enough, at the default minimum |
| That enough members stay | A removal that was waiting, and has been cancelled |
| That it knows the past | After a recovery that adopted a forgotten view, any of these |

## Options
| Option | Verdict |
|---|---|
| Always call the whole roll | The only rule that needs no past. But one dead member and a restart of the replicas would stop every cluster |
| The lowest minimum of each present member | The tester's suggestion. It misses members that have left |
| A member that has run on must be as old as the oldest that is off | It serves more often after removals. It rests on the old disks' own roll call, which one `--accept-loss` ends, and that does not cover later writes |
| **Count every node that was ever a member, each by the lowest minimum that it has known** | Chosen |

The registry keeps that list, in `state/past.rs`. Sort those that have not run on by their minimums: the k-th must have one of at least 2k. Then in no earlier view were they a majority of the fewest to which it could shrink. So that view's first block needed a node that has run on, whatever the admins signed.

My first version asked whether the view in hand descends from the adopted one. But an adoption leaps the epoch, so after a first one any forgotten view passed. It now asks the view from before the recovery.

## What it costs
Without witnesses or the standing excuse, a restart of the replicas now waits for a member that is off in these cases too:

- At a minimum of 3, once any member has left for good. At a higher one, once those that have left and those that are off are more than half of it. So most clusters with an autoscaler lose the short cut.
- More than one of those that are off joined under the default minimum.
- After a recovery from replicas that had lost a view, for good.

The last two hold for a [gap](a-gap-did-without-most-members.md) too, and the first does unless those that have left were of the region that is down.
A restart in which every member answers takes no longer.

Format 7 has no such list. There the registry takes each member for one that has known the default minimum, and skips no roll if it has any trace of a node that has left. The raise begins the list from that.

## What is left
The list has only this history's past. If every disk once went back unnoticed, the disks that were given up then can have any members and any minimum. Should they serve again beside one member of today, that member alone has the write.
The others then see what they would if the replicas had restarted beside one dead member. I took that to mean that only the whole roll closes it, but [there is a cheaper fix](a-forgotten-history-served-again.md).

## Two dead members of seven
They still stop a cluster whose replicas restart, at the default minimum. No rule at the restart can serve that and be safe. In a second run the five are cut off, the admins `node remove` four of them, the two store a write and stop, and the replicas go back. The five see the same.
Demanding more of that removal is not enough either: the two may be two of three founders, whose old disks need nobody else but an accepted loss.
What does serve is a minimum of 4 or more from the first start, or witnesses. `status` now says beforehand when a restart of the replicas would wait.

**Tests.** `roll::past` in the registry's rules, and `so_they_do_under_a_higher_minimum` and `so_they_do_if_only_one_of_those_is_still_a_member` in the simulator.
