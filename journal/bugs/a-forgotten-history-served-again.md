# A forgotten history served again

**Found by** the review of [an earlier fix](old-disks-had-other-members.md#what-is-left), which left it open. It was shown in the simulator, and not on real processes.

**How it showed.** A cluster shrinks to one member, and every disk goes back unnoticed. Later that member and the replicas run on the abandoned disks, and acknowledge a write. The replicas return, the other members have run on, and nobody waits for the one.

**Cause.** The registry's record of past members has only its own history. It took that for all the disks that there are.

**My wrong belief** was that only the whole roll could close it, since the members see a restart beside one dead node. But a history can be left behind only at a start, and the registry knows which of its starts could have hidden one: those for which no running members vouched.

**Fix.** The leader commits their word, as `Vouch`, before it grants the first term. A probation that ends without it gives the record up for good, and so does a recovery. The view says so in `fewest_ever`, so that a recovery learns of it from the nodes. It needs format 8.

| Option | Why not |
|---|---|
| No short cuts | It also stops clusters that have never had a power cut |
| Let the record begin again after a while | The abandoned disks don't expire |
| Mark the vouched branches in the view | One more epoch in each restart, which nodes must confirm before they serve |

**Cost.** Without witnesses, after one power cut, or any restart of most replicas together with two members at the default minimum, every later restart or gap waits for all members. So does a cluster that had a cold start before the raise. `status` says so once a member is silent. A vouched start has one more commit, beside the others.

**Tests.** `so_they_do_for_a_write_on_the_disks_of_a_forgotten_history` in the simulator, `nobody_is_spared_after_a_restart…` and the two after it in the registry's rules, and `whom/without-DoubtEndsThePast`.
