# A replica that was declared dead skipped the roll call

## What happened
With [slots on duty](../slots-on-duty.md), a cold start called no roll if every commit had needed a replica that had run on. A model that tested it on real processes read an older value:

1. Region a's replicas die, and go off duty. Region c is cut off, and runs on.
2. a returns. `status` advises `recover --dead` for c, which succeeds. A write is acknowledged on the nodes of a and b.
3. a goes off with whole disks. b restarts on an old or empty disk, and the cut ends.

c still believes that b and c are on duty, so it vouches for the registry, and the older value is served. A member has the write, nothing was cloned, and no loss was accepted. That breaks the guarantee's second case.

## My wrong guess
`recover --dead` is the one way in which commits go on without a slot that is on duty. I had seen that, and counted it as using up the minority. But the skip exists for the case in which the minority *is* used up.
The model `duty` had `--dead` and no skip, and `survivors` had the skip and no `--dead`.

## Options
| Option | Why not |
|---|---|
| A survivor's word lapses after a time without a quorum | Its host's clock would decide a promise. And the second region may be down for just as long |
| Skip only members that were silent while the survivor had its quorum | Let a's nodes die with its replicas in step 1. The recovery then needs `--accept-loss`, which does not cover the later write |
| Skip only if no disk is empty or behind its note | A snapshot of the whole machine has the old note too |
| Refuse `--dead` for a slot that could vouch | A slot that is really gone would then end the cluster |
| **Take the skip out** | Chosen |

In step 3, b and c have the same disks, memories and messages as when a is down and b merely loses power. So while `--dead` exists, no rule inside the cluster serves the one and refuses the other. It takes a record outside it, or the admins' standing excuse.

## What is left
Slots on duty stay, so the registry is back without an admin. The cluster serves at once if no member is off, if most have run on, or under the standing excuse. Otherwise it waits for the first region's key nodes, which is a known issue.

**Test.** `a_replica_that_ran_on_does_not_stand_in_for_a_dead_member`.
