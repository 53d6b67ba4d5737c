# A recovery goes on from a majority that never heard of its removal

This is a limit, and is not fixed.

**Symptom.** On [real processes](../drops-and-joins-on-real-processes.md), four of seven key nodes were killed. Only then did the admin order
`node minimum 3 --drop-silent`. The other three went on, and acknowledged writes. They were then killed, the registry's disks were emptied, and the four were started.
`recover --accept-empty` ended with exit code 0 and showed no loss. Eight gets and 29 listings then gave older values than had been acknowledged.
When the three returned, they stopped the cluster. With `node remove` for the four in place of that order, the same happened.

**Cause.** A recovery waits for a silent minority only if the view that it is shown has a floor. The four had stored nothing since before the order, so their view has none.
They are a majority of the members that they remember, and nothing that the recovery hears says otherwise.

**Options.**

| Option | Why not |
|---|---|
| Let the order count only once a majority has saved it | It could then not end an outage. Admins would use `node remove`, which has the same limit |
| Have every recovery wait for all members, or for `--accept-loss` | Admins may remove all members but one, so any one dead node would need that flag. Admins would learn to give it always |
| Record each removal in its signers' folders, and have `recover` bring the record | It would close the case when one of those admins runs the recovery. Not built: it is one more mechanism, for three disasters in a row |

**Chosen.** The manual had said without exception that `recover` waits. It now says to give the order while the cluster is healthy, and the trust model lists the limit.
`known_issue_a_recovery_goes_on_from_a_majority_that_missed_the_order_to_drop_it` holds it in the simulator.
