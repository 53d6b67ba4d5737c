# The last member to die objected

**Found by** a model that tested 0.7.0 on real processes, in 3 of 3 runs.

**How it showed.** With witnesses, one member outlives the others by 2 s, and the replicas lose their disks. A plain recovery without it loses nothing. When it returns, it stops the cluster.

**Cause.** A recovery notes how far it has heard of each branch, and a node that remembers more objects. This one had heard the anchor of a block that the others had only stored, or an epoch that only ended a token.

**Fix.** With witnesses, a recovery covers the later epochs of the branch that it goes on from, and its blocks up to the one that it keeps. The witnesses have shown that no order which said "Done" is among those.
I first meant to cover the whole branch. But a member with a later write should still stop the cluster, in case the witnesses went back too.

**Cost.** An order that the witnesses never confirmed, and only that member has, is now lost without a stop. Its command had said that a rollback could undo it.

**Afterwards.** Such a member still objected with [a carried block that has no write](a-carried-block-without-a-write.md).

**Tests.** `a_member_that_outlived_the_others_follows_a_plain_recovery`, and the one after it.
