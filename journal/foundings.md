# Foundings: a recovery that guesses nothing

## Problem
Twelve of the 19 known ways to a wrong answer in 0.4.0 came from rollbacks and `recover`. A recovery guessed which history the admins meant, and each guess was wrong in the mirrored accident.

| Guess | Right when | Wrong when |
|---|---|---|
| The newer admins win | Former admins made a history on old disks | A loss had given the newer admins up |
| Most nodes win | One node was restored by mistake | A lost site's two machines were mended, and outvoted the survivor |
| Clocks date a branch | The replicas' clocks are right | They are slow, so later writes are set aside. Or a second try from the same snapshots is stopped by the first |
| A lone node means "go back to it" | An admin put a folder back | A given-up node booted first |
| A profile keeps the longest line of admins | The registry went back | A loss gave that line up, and the admin in office can't sign |

[Three fixes](bugs/given-up-admins-can-recover.md) had been undone, each for making the mirrored case worse.

## Design
[Histories](../docs/internals/rollbacks.md) has the rules. A model wrote them, with a small state model and a prototype, before this work. In short, each `--accept-loss` gets a number and lists whom it heard;
a node that it gave up unseen has no say; a recovery keeps the history that lacks nothing, or the one that the admins name; and an `admin set` names its founding.

The last rule resembles the fixes that were undone. The difference is the way out: if a former admin's founding outranks the true cluster, the true admins stop its nodes and found again. No state that counts is ever overruled by admins whom it does not obey.

| Option | Why not |
|---|---|
| A new cluster identity at each loss | Every client must move. A registry from before would ignore the new nodes and serve old values, where today one of them stops it |
| Durable marks in clients | A new client can always come first |
| Wait for all members at a cold start | Hosts can roll back any node that they can silence, and a dead node would end unattended restarts |
| Strangers rejoin by themselves | A former admin's founding would then wipe true nodes. The model fails |

## What changed on the way
- **The number lives in fields that format 4 has.** 0.4.0 stored the time of a loss, and a node sent the time of its branch. The number is a clock too, and a branch's time lies between its founding's number and the next. So old and new nodes can be judged alike, and
  strangers work before the raise. Only two predicates remain to replay format 4's commands.
- **The next admin set's founding is in the policy,** not read from the branches. It stays 0 at format 4, so no check needs to test the format.
- **"Has all the others' orders" needs a new field.** Two views that differ don't say which of them changed. I weighed a count of changes, and a hash of the policy at each branch. A recovery's own changes would upset both.
  The view now notes the epoch of its last change of policy, and a history has all of another's orders if it has been through that epoch.
- **A recovery must adopt before it can compare.** A restarted node reads its disk only with keys from an adopted view. So an undecided recovery adopts any of the views, without the others' revocations. With them, a history that had revoked
  the other's nodes would be the only one left. A second model, written apart from this work, found that.
- **Signers are checked as lines, not only as keys.** An admin who is in both sets passes either side's count of signatures. By keys alone, she would have put a dismissed colleague back in office.
- **Heirs take office with new disk keys.** The prototype left them out of office, and its founding then locked them out.
- **`--keep` keeps a history, not a disk.** The named node may lag its peers, and their writes should not be lost for that.
- **A logbook is a file beside the profile.** 0.4.0 refuses a profile with an unknown setting.
- **An objection names its branch only to a registry at format 5.** So one that goes back to 0.4.0 still hears it.

The simulator, extended by another model from the promises alone, then found these in its first thousand seeds.

| Find | Fix |
|---|---|
| An upgraded cluster's empty registry has format 4, so it neither put heirs in office nor took their revocations. My first fix had the order carry the logbook's format, which left 8 of 700 seeds failing | A raise sets the founding that admin sets name to at least 1. So any later set shows that the cluster is at format 5 |
| A recovery by a fast clock never ended, and its group number stayed on one replica's disk. That disk outranked the next recovery at a plain restart | A logbook also notes the group of each recovery that it drafts |
| The advice to use `--keep` went by the empty registry's format | It goes by the nodes' views too |
| That number 1 locked out heirs who had been named at format 4 | It gives nobody up |
| A stranger without a slot vanished from `status`. Only the replica that had heard its report knew what it was, and as a joiner that was sent back it stopped asking | Every replica notes it from the gossip, and it goes on asking |
| Heirs whom no server knew took office, and a revocation by their predecessors, which had said "Done", was dropped as a former admin's | The adoption names those predecessors |
| A node objected after every recovery, each of which took it for a stranger. It had given its note of disk keys the founding of the view that it was refusing | A note keeps its own founding |
| With given-up data left out, empty stores remained, and the admins were offered the loss of everything | It offers `--keep` instead |
| A recovery that went back to a stranger's history waited for ever for its disk, since strangers got no slot | They get one during a recovery |
| A recovery had kept one history's view and another's writes. The next took those writes for given up, since no branch of the view had them, and showed a needless loss | A block also counts as held if a recovery's chain led through it |
| Former admins revoked and restored a node on old disks. The registry's note that it had been a member outlived the adoption, so their papers let it in. 0.4.0 has the same code | An adoption that changes the admins drops those notes |
| Another history's empty block had a higher era, so the chain with the writes was dropped as an old one | Only eras up to the kept view's count |
| A node without a view objected after every recovery, which dropped the objection because its note was a stranger's | An objection is judged by itself, as when it was made |
| Two disks from before a founding both lacked later writes, and the one with the higher term won over the one with more of the kept writes | Where none has all, the chain with the most anchored writes is kept |
| Every view was from before the raise, so the recovery ended at format 4, and heirs stayed out of office | It repeats the raise that their logbook shows |
| A founding that had stored no block silenced its strangers, but its view was not kept | Going on without the highest founding takes `--accept-loss` |
| An heir's revocation was dropped by her predecessors' recovery | Each keeps its signer's line, and counts if the kept view obeys that |

A model tester's random disasters on real processes found these.

| Find | Fix |
|---|---|
| A plain recovery set that number 1 back to 0 | It never falls |
| Replicas with a given-up history refused even `status` to the admin in office, and named no way out | The refusal names the steps for rival admins |
| A founding was rolled back unnoticed, and two admins were then named. One admin's logbook still put her old line first, and it refused her colleague's drafts for knowing too little | Once a recovery says that the admins are newer, her next draft takes the longer line |
| `--keep` dropped a client's revocation, since none of the other history's admins stayed | Clients' revocations are always kept. Nodes' and releases' still are not, or former admins could bar the nodes to keep |
| The last disk with the master secret was a stranger's, and `status` said to move it away | It first says to keep it |

**Not built.** The first design had a recovery count the state that a node sets aside before a copy. That node has acknowledged later blocks, so the state must not vouch, and going back to it would need a new message and a crash-safe swap of the store's files.
It matters only when every other disk is lost during a copy. The recovery says so, and an admin puts the folder back.

## Found last
**A waiting `--accept-loss` could overtake a later recovery.** An order carries the number of admin actions that its signers had seen, and a recovery with a higher number counts as unseen. Numbers from two logs don't compare, though.
In the script, the first order was drafted at a replica with 4 actions. The log that went on had 1, so the later recovery passed for seen. With equal logs the same steps make the first order lapse.
Of 12 scripted timings, the first order founded in 8. Against a plain recovery it gave up the silent nodes' writes and showed no loss, since nobody who ran knew of them.
Naming the log's branch too would not do, since one branch's logs differ in their uncommitted tails. From format 5 the order names the recovery that it replaces, by its nonce, and no count is compared. Only format 4 keeps the gap. `held_orders.rs` tests it.

**A `--keep` can adopt two views in turn, for ever.** A trace of the one seed that showed it has the stranger's view alternate with the founding's, which descends from it. The likely cause: each adoption repeats a release's revocation, so the nodes reopen their disks,
and while the named node shows no disk, the founding's view seems to have all of its state. My first guess was that merged revocations never settled, which the trace ruled out. None of 24 scripts with the registry's scripted nodes showed it.
The simulator's real nodes do, if the release was revoked on probation or during a recovery. `rollbacks/scripts/foundings.rs` pins it.

**Not reproduced: `status` says to wait while no member is whole.** Eight scripts damaged every node's index, emptied or stopped some servers, and accepted the loss. Each served again or named a real remedy.

## Ids for branches
A branch's id is its first epoch, and its parent is the entry before it in the view. So every branch of format 4 has one already. Before, two epochs were taken for one branch if they lay within 2^19.
Two leaps from the same disks land that close once in 4,096 times, and a founding would then have covered a branch that it never saw. A node's marks now carry the id, which leaves one chance in 2^32.

Blocks, stamps and leases still go by nearness. An id in each would change the block header and every client's lease, and format 4 needs the old test in any case.
So the review's estimate of 800 lines saved was wrong: most of a recovery's code proves that a chain lacks nothing, and that stays.

## What no design removes
I checked both arguments for a way round, and found none.

**Nobody who runs remembers.** The running servers have the same disks and messages as after a power cut with the same nodes dead. That restart must serve, so this one does.

**Those given up can't be told.** They hear only silence, so by the first argument they serve. What they bring back looks the same whether it was written before the founding or after. 0.4.0 asked the hosts' clocks. Now neither stops the cluster, and neither is set aside.

## Cost
- A stranger rejoins only once its `data/` is moved away.
- Given-up nodes that wrote later no longer stop the cluster. `status` only names them.
- Histories that conflict need `--keep`. Rival admins need nodes stopped and replicas emptied.
- An `admin set` that a founding gave up must be signed anew.
- If no signer and no answering server remembers a founding, and the admin's clock is behind it, it outranks the later one.

**Tests.** `foundings.rs`, `given_up.rs` and `branches.rs` in `registry/tests/rules`, `node/tests/rules/branches.rs`, and `kedge/tests/recover.rs`.
