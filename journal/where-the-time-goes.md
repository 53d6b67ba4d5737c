# Where the time goes at full size

## The questions
The rig of [a lost region](a-region-goes.md) is a hundredth of the fleet, and its limit on packets was set from an old run. 32 cores can't carry even a tenth of the fleet beside its load. So these are left for real machines:

1. Do the rig's mends hold with 250,000 clients, when a region is cut off, killed or frozen? The last two have never run at that size.
2. Do a real platform's policy and an admin's changes make anything late?
3. What do the machines do meanwhile: compute, send, sync or wait?
4. What gives way first when the load grows past the target?

Only the target's own size answers them: 30 key nodes of 8 cores and one that joins, and the 90 load machines of 4 that earlier runs needed. Replicas get 4 cores, not 8, since they used 1.5.
