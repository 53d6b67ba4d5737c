# Two roll calls after a cold start, and why neither was merged

In normal running Kedge serves on proof, from quorums that intersect. After a cold start it serves unless somebody objects. A model's review of 0.5.0 proposed the reverse: serve nothing until every member has vouched, or the admins have excused it.
A model built two prototypes of that on 15fab2f7, and ran them on real processes and in the simulator. The figures are from those runs.

## The full roll call
Holding back anchors was not enough. Nodes serve on a majority's pings, so writes stopped while old values and revoked clients were still served. With a gate on that too:

| Tried | Result |
|---|---|
| A witness that is off, revoked and restored, or without view and keys | Right, with three nodes. With four the revoked slot is gone, and that case stays wrong |
| Two of three replicas restart, beside one dead or revoked member of five | Everything stops, derives too. It is a cold start, and an ordinary double fault |
| One emptied disk | Everything stops until its node is removed |
| Every member has lost `view` | A deadlock that neither `node remove` nor `recover` ends. Unpatched, it heals by itself |
| A plain `recover` with the witness off | It bypasses the roll, and says `"lost": null` |
| Tests | 42 of the registry's 404 fail, 41 through one helper, and 17 of the simulator's 170 |
| Seeds | 26 of 300 ordinary ones stall, and 13 of 40 with rollbacks |

Most stalls came from one clause, for nodes without a view. The one that was traced took a view without its stamp, and objected falsely. Without the clause 3 and 0 stalled, but the keyless witness was unheard again,
and the stale answers that the oracle excuses fell only from 4,216 to 3,439 in 120 seeds.

## The narrower one
It calls the roll only if no quorum of key nodes has run on through the registry's restart. As first worded it was unsafe:

| Counter-example | Mend |
|---|---|
| Four of seven are paused and dropped. They wake, and "remember" | With drops on, those that don't remember may be at most half the floor |
| The same, but admins removed them, or a paused process's twin took the write | None: it looks like replicas that restart beside dead members |
| A node without a view has the write, under keys that it can't get | It does not answer. Swapped disks then stall 11 of 1,500 seeds |
| The only witness's disk is emptied | None. `status` says "safe" |
| A plain `recover` with the witness off | None |

One admin could also end a roll, by revoking a spare member. Mended, it resumed in about a second after two replicas restarted beside a dead member, and after a power cut with all back, one disk emptied or all views lost.
A power cut with one member dead or revoked still stopped everything until `node remove`. 25 of 1,500 seeds stalled, and one of 160 with rollbacks, whose excused stale answers fell from 5,564 to 5,537.

## What follows
- No roll reaches a witness outside the old membership, or retired replicas.
- A witness that runs needs no roll. It must be [heard though turned away](bugs/turned-away-nodes-were-not-heard.md), [without its keys](bugs/a-node-without-keys-could-not-tell.md), [after a restoration](bugs/a-restored-node-was-not-heard.md) and [in a recovery](bugs/a-recovery-passed-over-a-shut-disk.md). Those fixes add no waiting to a restart.
- For a witness that is off, the narrower roll is the start. But its remedy, `node remove`, discards the witness and shows no loss, and operators would automate it.
  Excusing a member must take the threshold's `--accept-loss`, in `recover` too, and `status` must name who is awaited. That needs a new format. [The rule that was merged](bugs/silence-was-taken-for-consent.md) does so.

## A lead from it
A node can take a new branch's view and return without its stamp (`on_confirmed`). If the tree then brings a later head, its memory pairs that head with an older epoch, and it may object falsely. No route to that is known without the prototype's early return.
