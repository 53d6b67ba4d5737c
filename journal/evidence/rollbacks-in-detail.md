# Rollbacks and recovery: every rule

Moved here whole from the manual, as it stood shortly before 0.7.0. [The manual's page](../../docs/internals/rollbacks.md) is the one that is kept up to date.

How Kedge notices that disks went back in time, and what `kedge recover` does about it. [Recovery](../../docs/operate/recovery.md) has the steps for operators,
and the trust model has [the guarantee](../../docs/trust-model.md#the-guarantee) and [its limits](../../docs/trust-model.md#limits). The [architecture](architecture-in-detail.md#words) defines view, epoch, term, anchor and era.

| Word | Meaning |
|---|---|
| Branch | The registry's history from one [cold start](registry-in-detail.md#cold-start), [gap](registry-in-detail.md#gaps) or recovery to the next |
| Objection | A key node's report that it remembers a block or an order which the registry lacks |
| Proof | The registry's signed note that a key node had a slot at some epoch. A node gets one with its keys |
| Founding | A recovery with `--accept-loss`. Each has a number |
| Stranger | A key node whose history a founding gave up while that node was away |
| Line | The changes of admins that lead from the trust root to one set of admins |
| Heirs | Later admins whom a rolled-back registry has forgotten: their line continues that of the admins whom it knows |
| Logbook | What an admin's folder remembers: every line, the highest founding, era and group number, and [who the members may be](../../docs/operate/membership.md#in-a-recovery) |

## Which rollbacks are noticed
| What goes back | What happens |
|---|---|
| A minority of the replicas, and any key nodes | The nodes catch up, or refuse |
| Most replicas, and no key node | The cluster stops before any read, [unless no lost write was acknowledged](../../docs/reference/known-issues.md#lost-writes). If it has lost only its last 200 ms, it stops as soon as it hears a node that answered a write in them. |
| Most replicas, and some key nodes | The cluster stops as soon as it hears one node that remembers a later anchored block or order. It [waits for the members that are off](#the-roll-call) |
| Every server | Only [witnesses](../../docs/operate/witnesses.md) can tell. A running [library client](../../docs/use/clients.md) or agent refuses to go on behind what it has seen, until it restarts or the admins [accept the loss of its branch's writes](#what-a-client-does) |

Nodes that were [removed or dropped](../../docs/operate/membership.md) since the registry's old state, and have not heard of that, count here as nodes that went back.

Until `recover` runs, a registry that went back has forgotten its later revocations, so it may give a revoked node the keys to that node's own disk. Without witnesses, peers that never heard of the revocation may also give it the blocks that they have.

## The roll call
A power cut and a rollback look alike. So after a [cold start](registry-in-detail.md#cold-start) nothing is served until every member has checked its memory and its log against the registry. An emptied disk is an answer too. A plain `recover` waits in the same way.

| It does not wait for | Because |
|---|---|
| Anyone, if most members' processes have run on since before the registry stopped, with no pause of 1.5 s, and the others are at most half of `node minimum` | The others could not have gone on alone. So one of these has stored each write, and remembers it whatever its disk says. A recovery makes this exception only if the registry is not seen to have lost anything |
| Anyone, in a cluster with [witnesses](mechanisms-from-the-guides.md#witnesses-how-it-works) | They remember every acknowledged write |
| Anyone after a mere [gap](registry-in-detail.md#gaps), if most members' processes have so run on | The registry has lost nothing, and another group has asked one of them, [unless its disks named few of them](../../docs/reference/known-issues.md#lost-writes) |
| A member that was revoked before the restart, or is a stranger | It has no say. A later revocation or a plain `node remove` ends no wait |
| A member that the admins [have excused](../../docs/operate/recovery.md#a-member-that-stays-off) | They have given up what only it has. A removal's excuse ends at the next cold start, since it may have been cancelled |

All of this holds only once every replica runs this release.
A member that is turned away, or whose disk can't be read, has not answered. If only its log can't be read, or gives nothing but zeros, its view and its [mark](#who-is-heard) answer after 5 s, which lets derives begin. One whose release was revoked before holds up a cold start only while it is off. The members are those that the registry's disks name, which sets [limits](../../docs/trust-model.md#a-rollback-that-no-server-remembers).

A member may have stored a write without hearing that it was anchored. So the first sequencer is the member with the latest stored write, and it proposes those blocks again before any other. Reads wait for that, and derives don't.
A write whose outcome was unknown may so turn out to have been applied.

No time-out gives up a member. The cluster waits for each store to open, and for the member with the latest write even if it stops again. `status` names them. That wait ends without the member only in the cases of the table, or if its store fails to open but its log can be read, and has no later write than the rest.
Under the standing excuse, a member that runs gets 15 s more than most to open its store.

Members that lack those blocks fetch them, and keep what has arrived, however slow the links or disks are. After 2 s a replica also passes them from their holder to the others, sealed so that it can't read them. So the holder need reach no peer.
If the cluster goes on without a member, reads wait for the first anchor. What only that member has stored can't apply after that.

## Who is heard
Whatever keeps a node out may be from the very state that went back. So a node without a slot tells the registry what it remembers, and the registry decides.

| The node | Its objection |
|---|---|
| Waits for a slot, or is turned away by an issuer's cap, a deprecated release or its region | Counts |
| Was removed, or replaced by another boot, and still runs | Counts. That process takes no slot again, so restart it if a recovery needs its data |
| Is revoked, or its issuer or release is | Counts only if it shows a proof of an epoch that the registry lacks |
| Is unknown to the registry, or its release is, and only former admins have certified that | The same. With a proof of its own slot, all that it says counts |

Each of the registry's [roots](../../docs/operate/custody.md#replace-the-root) signs a proof, and a former replica may have kept the older ones. So a signature counts only if its root was not yet replaced at some cold start or recovery, from the last founding on.
A node that has no proof shows its saved view instead, which the first root has signed.

A node that is told of its revocation wipes its keys, but goes on asking. Its objection gets it no keys, and a recovery takes nothing from it until the admins undo the revocation.

A node remembers by its saved view, its log with the terms of the blocks that it has only stored, and its file `data/mark-…`, which names the log's last block with a write or a new epoch, with its time, its founding and the node's proof. That file opens with the platform's key alone, so it also serves a node that gets no keys to its log.
It is synced before any client hears of that block, and has a copy of the file `keys`. A disk that 0.5.0 last wrote has none.

## Branches
The registry's history can fork only where a new Raft group starts, or one has had a gap. There its epoch and term leap by random amounts, and a branch begins. The branch's id is its first epoch.
The view lists the present branch and all of its ancestors, each with the epoch, term and block at which its parent ended.

A node's saved view says which branch its memory is from. Blocks and leases carry no branch id, so they belong to the branch whose numbers are near theirs: within half the smallest possible leap.

A new branch is on *probation* until a majority has stored one of its blocks, which takes a moment once the [roll call](#the-roll-call) has ended. Until one is anchored, no write is decided. And the registry may be on old disks, so on probation it takes only orders
that a recovery can undo or that a majority may need: admins can revoke, restore, allow a release, remove nodes and recover. While an `admin set` waits, those whom it leaves out can't revoke.

## What a node does with a view
| What the node remembers | The node |
|---|---|
| Is in the view's history | Follows |
| Is on a branch that a founding in the view knew of | [Sets its state aside](../../docs/operate/recovery.md#what-a-node-sets-aside), and follows. It objects if that branch has anchored blocks since the view's last founding |
| The same, but it has an `admin set` that the view lacks | Is a stranger, since former admins could have made that founding on old copies |
| Is only a probation that no block has followed | Follows. If that had the higher numbers, it stops only itself, and `status` says to restart it |
| Is anything else, and a later founding than its own did not hear this node | Is a stranger, unless it has served since the view's last founding |
| Is anything else | Objects |

The registry checks an objection, commits it, and answers no more quorum checks until `recover` has run. A recovery without `--accept-loss` notes how far it heard of each branch, so a node that was away
objects too if it has more, however late it returns.

A stranger keeps its disk and refuses clients. It counts as a silent node: it can't object, and a recovery takes neither its data, its admins nor its revocations, unless `--keep` names it.
It has served since if it has been through a recovery whose signers knew of the founding, or if its own history's time is past most replicas' clocks at the founding. One wrong clock can cause a needless stop, but it takes most of them to [hide such writes](../../docs/trust-model.md#a-rollback-that-no-server-remembers).
A node knows its own founding from its saved view, its file `keys`, which it renews in each era, or its mark. One that has none of those can tell only by a higher era that a founding is later than its own. Otherwise it objects.

## What a client does
A library client's answers belong to its lease's branch. Before it takes a lease on another, it names the highest version that it has seen, and the node lets it on only in these cases:

| Since that lease there was | And |
|---|---|
| A cold start from the client's branch | It began at that version or above |
| A plain recovery | It kept the writes of the client's own branch up to that version. The view notes this for the last branch before it, and for each that it left out |
| A founding | It knew of the client's branch, from the registry or from a node. Any other branch may have begun after it, so those clients must restart |

A recovery knows how far its chain has a branch's writes from the registry's head, the nodes' newest blocks and their views. If all that told of a branch's end have gone back, its clients must restart, even if they lost nothing.

## Foundings
A founding lists the nodes that showed it a view, and every branch that they or the registry knew of.
Its number is the admin's clock in milliseconds, raised above every founding that the logbook, the registry or an answering node knows.
So the clock matters only against a founding that nobody present remembers. An admin whose logbook knows more than a proposal does is asked to draft it anew.

Each `admin set` names the founding under which it was made. A registry that has gone back must obey admins whom it has forgotten, and must not obey admins whom a founding gave up.
So heirs count only if the first set that the registry does not know names its present founding, or a later one. Each of their sets also needs its *receipt*: the registry's signature, which it adds to the line as it carries the set out.
The line goes to the last signer's folder, to each profile with its first command in office, and to the servers' folders. An admin whom none of those has reached needs a copy of another's `logbook-….pem`.

## What `recover` does
It needs the admins' threshold of signatures over a challenge from one replica, so it can't be replayed.

1. **New group.** The replicas make a cold start under a higher group number than the clocks, the logbook or any view gives. Every slot on duty must answer or be named with `--dead`, and a majority must run.
2. **Fence.** The registry stops answering quorum checks and anchoring blocks. Each key node promises to acknowledge no block, and shows its newest signed view.
   The highest founding among those views and the registry's own says who is a stranger. A revoked node has no say either.
   The registry may have forgotten its revocation, so it is enough that most nodes' views have it. A view does not count if the registry, or a node that no view has revoked, knows of a restoration since.
3. **Pick the history.** The recovery keeps the view that descends from all the others. With `--accept-loss`, it is enough that one has all the other nodes' writes and orders.
   Otherwise it waits for `--keep NODE`, and keeps the newest view and chain that have all of that node's state. If two histories have it, it keeps that node's own branch.
4. **Check the admins.** Heirs take office, whether a node or the signers bring their line. The resulting admins must have signed, and must be the admins or their heirs in every state that counts.
   The registry's own always counts.
5. **Adopt.** Once a majority of its members have shown theirs, the registry takes that view. It adds the other views' revocations, unless they were restored later, and the disk keys that nodes have noted in `data/keys`.
   If a node shows no view, it also adds the next eight disk keys, which only that disk may have had. Every disk then gets a new key.
   Unless that view is the registry's own, with the same admins, nodes that were dropped or restored and have no slot in it need the present admins' certificates to return.
   It repeats what was revoked and restored since the registry started, if the view's admins would accept the signatures. Only then does a restarted node get the keys to its disk.
6. **Pick the head.** Once a majority of the members have shown a verified state, the registry takes the block with the highest term and height, anchored or not. Every acknowledged write is on a majority,
   so it is in that chain unless those disks went back too. A term that only a minority followed does not win over writes that it skipped, and nor does a cold start's unfinished [copy](#the-roll-call) of them. A later term of the same branch skips none, so its writes are kept. Blocks that the registry still carries are kept.
   If any acknowledged write is lost, that chain must provably have every whole state's writes. Otherwise the recovery waits for `--keep`, also for a state from before an earlier recovery.
   If no member answers, the node that `--keep` names becomes one.
7. **Resume.** The era rises above all that the logbook or any server knows, and so do epoch and term. New versions start above all of the earlier eras', at a place that rises with the admin's clock.
   A founding skips 64 to 127 more eras, past recoveries that only the missing nodes knew of. Orders signed before the recovery lapse, except revocations.
   If none of a dropped history's admins stays in office, its revocations of nodes, issuers and releases take effect only now, so that former admins can't silence the nodes that know better.
   A cluster time that is over a minute past both the admin's clock and most replicas' is set back.

Steps 5 and 6 go on once the registry's leader has listened for a second and every member has answered, and otherwise after 3 s in which no new one has. A node that answers gets 15 s to read its disk.
A member with an empty disk or damaged records does not count towards a majority. One with damaged values does, and its peers repair them afterwards.
If every state has damaged records, `--accept-loss` ends the recovery so that the nodes can [pool them](storage-in-detail.md#copy-and-repair).
A write whose outcome was unknown may turn out to have been applied.

A recovery survives restarts of the registry. Its `--accept-loss` does not, because a stored authorization could be replayed later, by restoring the disk that holds it. It counts only while the replica that took the order repeats it. A recovery with `--keep` then waits, and does not go on as a plain one.
That flag also lapses once a recovery begins that its signers had not seen: the order names the one that it replaces. The registry may have forgotten that a proposal was withdrawn or used, so a proposal to undo a revocation lapses at each cold start, and at step 5.

A registry without any state never starts a new cluster: it waits for a key node's view. It knows replaced replicas and admins from the `replicas-….pem` in its folder.

## When it takes `--accept-loss`
- Fewer than a majority of the members show a view or a verified state.
- A member has not answered the [roll call](#the-roll-call).
- The nodes that show neither [could have gone on alone](../../docs/operate/membership.md#in-a-recovery).
- The registry or a node knows of an anchored block that the best chain can't be shown to contain.
- The witnesses know of a block or an order that it can't find.
- The key nodes have served two histories, or one that objected is silent and may remember more.
- A node has lost its view, and its objection or its last block names an epoch that no other view has reached.
- A node that answers is turned away, and so can't read its disk, or has noted later disk keys and does not get them. One that remembers nothing does not count, and nor does one whose own branch is the kept one, and took its slot.
- A revoked node shows a proof that the kept history lacks, or has stopped the cluster with one.
- The chains part at a change of term, and the one that loses may hold an acknowledged write. It holds none if both terms are of one branch.
  Nor does it if the registry saw its branch end on probation, and every node with a slot shows a whole state that has marked none of its blocks.

With the flag, the recovery waits until no new node has answered for 15 s, and until every node that answers has read its disk.
Without a majority, or if an anchored write may be missing, it goes on from the chain's last block that is known to have been anchored, since missing nodes may have given the later versions to other writes.
