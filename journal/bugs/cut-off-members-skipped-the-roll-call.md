# Members that were cut off skipped the roll call

**Found by** the simulator, and [first called unavoidable](what-no-roll-call-reaches.md#members-that-were-cut-off). An exhaustive model of the roll call then showed a cheaper rule than a wait at every restart.

**How it showed.** Six of nine members were cut off and lost their slots. The other three took a write, and went off. The replicas went back to the moment of the cut. The six had run on, were a majority of the old view, and served the older value.

**Cause.** The roll call was skipped if any majority had run on. But members lose their slots without hearing of it, down to `node minimum`, so the others need only be a majority of that many to go on alone.

**Fix.** It is skipped only if the others are also at most half of the minimum.

**Cost.** If most replicas restart at once, more than half of the minimum's count of members have stopped or restarted, and one stays off, the cluster now waits for it or for the admins. At the default of 3 that is two members, so a large cluster should set its real minimum.

**Tests.** `members_that_were_cut_off_wait_for_those_that_could_have_gone_on` in the simulator.
