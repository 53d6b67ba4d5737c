# `status` advised a removal that the registry must refuse

**Symptom.** Disaster seed 12592 on 704daf46: "a recovery does not end". The admin ordered the same removal for 90 s, and was told "that would leave no member, and so no data: add nodes first".

**The trace.** There were two members. The admins ordered one removed, which had to wait, and then revoked the other, whose disk was lost. A recovery went on from the first one's data, and ended. So the only member that ran was still leaving, and the only one that stayed would never answer.

**Wrong guess.** By the message, a recovery had stalled. It had ended 52 s before.

**Cause.** The way out was `node remove --cancel`, and then the removal of the revoked node.

- `status` began with "run `kedge node remove` on those that are gone for good", which is refused. The refusal says to add nodes, and without a majority no joiner becomes a member. Only the second finding named `--cancel`, as a way to end a wait and not the outage.
- The simulated admin had no step for `--cancel` at all.

| Option | Verdict |
|---|---|
| A recovery cancels the removal of the node whose data it keeps | It undoes an order unasked, and the same state arises without any recovery |
| The second removal cancels the first | The same: the admins may want neither machine to hold the data alone |
| Reword the refusal | A refusal is part of the admin log's hash chain, which replicas of 0.4.0 must compute alike. It stays |
| The first finding names both steps, in order, when every member that runs is being removed | Chosen |

The simulated admin cancels only on those words, and only once every machine runs.

The first version passed the seed, but gave the advice a minute late: it counted the revoked node as running for as long as the registry listed its refused boot.

**Test.** `status_says_to_cancel_a_removal_once_only_those_who_leave_are_left`, in the simulator's scripts, needs two orders and no rollback.
