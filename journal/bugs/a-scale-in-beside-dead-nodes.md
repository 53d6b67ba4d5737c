# An orderly scale-in took the majority

**Found by** a model tester. With 6 of 20 nodes dead, stopping others with `leave_on_stop` took the cluster down.

**The wrong guess** was that the registry completed a leave that cost the majority. It never does: a leave ends only in an anchor of the rest.

**The cause.** All pending leaves end in one anchor, so one leaver too many held up all of them. After 15 s each gave up and stopped, still a member. Refusing a leave would therefore have mended nothing.

**The fix.** The leader lets only as many leave as the nodes that store blocks can spare. A leaver's 15 s now count from the last stored block, so it stays while the cluster runs on its acks, and still stops if the cluster has. With [drops](../dropping-silent-members.md), the dead go after 5 s and the leaver follows. Without them, a supervisor's SIGKILL still ends it, which no server can prevent.

**Test.** `a_leaver_that_the_majority_needs_stays_until_the_dead_are_dropped` in the simulator.
