# Three short cuts that the model refuted

**Found by** reading for [the roll call's model](../a-model-of-the-roll-call.md), which then showed each. All came with this release's own fixes, and none was shown on real processes.

| How it showed | Cause | Fix | Cost |
|---|---|---|---|
| The minimum is 1 for a while, and one member writes alone on those disks. A plain recovery of older replicas does without it, since it has left and the rest have run on | It took the default minimum for views that nobody shows | Each view has the fewest members that its history ever allowed | That recovery waits for the former member if the minimum was ever 1, or a restart had no voucher |
| A leader logs `witness set`, and is cut off. A recovery with `--dead` takes that log, and writes in one region. The dead cross a gap, and ask no witness | Named witnesses lifted the two-region rule | They do so only once most members have stored a later block | An emptied registry with a bare majority of replicas needs a second region, despite witnesses |
| A group that came from `--dead` writes, and stalls. The dead cross a gap, their admins remove the silent members, and they write in one region. The first group then crosses a gap without that region | Only the newer group was bound to two regions, though each is the other's rival | `--dead` ends the short cuts | After it, every restart or gap waits for all members |

For the first, I weighed deleting the short cut. But a rollback past one revocation is the commonest recovery, and would then need an accepted loss.
For the third, I weighed binding a group to two regions after each gap too. A cluster in two regions would then need the standing excuse whenever one is lost.

**Tests.** The model's mutations `model-unseen-minimum` and `model-unstored-witnesses`, and `whom/without-DeadEndsThePast`. In the registry's rules: `nor_for_one_that_could_have_gone_on_alone_meanwhile`, `witnesses_spare_a_rival_its_second_region…` and `nor_after_a_recovery_that_declared_a_replica_dead`.
