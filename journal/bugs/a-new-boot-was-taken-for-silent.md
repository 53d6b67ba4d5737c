# A node's new boot was marked as silent

**Symptom.** Disaster seed 13561 on 704daf46: "a member is dropped without ground". Nothing was lost.

**The trace.** A member had been off for 9.6 s. It started again, and asked for its slot at 39.09 s. In the same moment three others restarted, so one more loss would have stopped the cluster, and the leader's patience fell from 60 s to 5.

**Cause.** The leader put two decisions in one batch: seat the new boot, and mark that member as silent. Each was right by the state before the batch. The log applies reboots first, so the mark fell on the new boot. The next batch takes the mark off, but an anchor between the two drops the node, and it must then wait for the join window. The manual says that a node which reaches the registry is never dropped, so the oracle was right.

| Option | Verdict |
|---|---|
| Apply the marks before the reboots, which clear them | It changes what a logged command does, and so the format |
| Name the process in each mark | It changes the command's encoding |
| The leader judges no member whose new boot is in the batch | Chosen. Batches go one at a time, so no other can seat a boot between the decision and its mark |

**Test.** `a_member_that_restarts_just_as_its_time_is_up_is_not_taken_for_silent` restarts a member at ten moments before its time is up. Another node's restart keeps a batch on its way meanwhile, which widens the window from one tick to a round trip.
