# What the simulator found

The simulator was written apart from the protocol, to break it. Runs without faults passed at once: a real cluster had
already served by then. Of the first 200 seeds with faults, three failed for one real bug. Seed numbers below belong to
the code of their day, since any change to the protocol changes every run. `testing/sim/src/regressions.rs` has scripts.

## Bugs

| # | Symptom | Cause | Fix |
|---|---|---|---|
| 1 | Two nodes of one region stayed in `Copying` for ever, and could cost the majority (seeds 39, 176). | Each asked the other for values that neither had. An empty piece counted as a success, so neither looked in another region. | An empty piece counts as a failure. |
| 2 | After every replica was rolled back, a majority of rebooted nodes anchored a second block at one height (490). | Each reboot raises the old registry's epoch, so it no longer looked behind. The mark of the last applied block is written lazily, so the disks did not give it away. | A boot refuses a view that seats it in an epoch which an earlier boot had already seen. |
| 3 | `recover` resumed one block short of what had been applied (607). | A node dropped unapplied blocks on the word of the rolled-back registry's new term, before it had compared that registry with its disk. | An unchecked disk drops no block and starts no copy. A notice with a new term and an older head waits for a confirm. |
| 4 | A revoked client was served after `recover` (1183). | A rebooted node replaced its stored view with the rolled-back registry's, which had the higher epoch, and `recover` adopted that. | A view is stored only once this boot has seen a new anchor. |
| 5 | A running node accepted a rolled-back registry, and served a revoked client (1790). | Reboots had raised the epoch, and the head was no longer behind, most likely from the sequencer's repeated anchor. The node took a view that did not match its seal for damage, and asked for the whole one. | A mismatch is proof of a fork. A whole view must keep every revocation of the last. |
| 6 | After all clocks had run ahead, no write with an idempotency key was decided, although every node served (32 seeds of 2,000). | The registry let its time stand still if it was under a minute ahead. Nodes never let their time fall at all, so a day's error would have lasted a day. | The registry corrects after 4 s, and a confirm can lower a node's time. |
| 7 | A write was acknowledged with its block on no majority (1795; found while carried blocks were being built). | A joiner began its copy at a carried head, and acknowledged blocks that it had skipped. | It withholds that ack until a majority has stored the head. |
| 8 | The same symptom (2724). | A member acknowledged blocks, then dropped them to copy from a carried head, and its acks went on counting. Before blocks were carried, any head that it could jump to was already on a majority. | A node starts no copy while a majority may rest on its acks. |
| 9 | A slot that nobody held stayed in the view, and weighed on the majority (7289). | Revoking a release took a joiner's process but left its slot, and the join window looks only at processes. | The joiner's slot is freed. |
| 10 | Genesis never ended (9307). | The node nearest to the leader won each claim, and no peer could get the secret from it. | After a drop, the other nodes get a head start of 2 s. |

Bugs 2 to 5 have one root. The design compared three counters (epoch, term and height), and a registry that was rolled
back goes on counting. They all need more than a minority of the registry rolled back, where the checks remain a best
effort: a host that also rolls back a node's disk takes that node's memory with it. The disaster rolls the registry back
by a revocation or a second of anchors, since a rollback of the last few blocks, together with a power loss of most
nodes, leaves no evidence on those nodes.

## The simulator's own faults

- **It could not see P3 break.** With the floor checks and the source's confirm removed, 300 seeds passed. Random faults
  seldom put a revoked sequencer, a stale forwarder and a freshly leased client together, and an honest revoked node never
  asks for anything. A disaster now stages that, with a broken enclave that keeps asking. The same three removals then
  failed 1, 16 and 36 seeds of 600. P4 had the same gap, since few outages lasted 8 s. Removing rules taught more than
  the 15,000 seeds that had just passed.
- **Four invariants were wrong as first written.** A recovery applies a block from one disk before anybody serves, so
  the majority is due only at the new era's first anchor. A duplicate of a question is not a later question. A clock that
  jumped back stands still for the process until it has caught up, and so is not yet true. A joiner in
  mid-copy that has applied a block holds it, although its state is not whole (31967).
- **A wrong guess:** that a dropped block (3) or an overwritten view (4) would still show once 2 and 5 were fixed. With
  either fix removed, 600 seeds pass, because the later checks refuse the registry first. The fixes stay, for a rollback
  that loses no revocation, but no test fails without them.
- When the registry began to carry blocks, the check of the disks moved from a block's first application to its first
  acknowledgement. Checking every block while nodes join, and not one in 24, turned bug 7 into a short script and exposed bug 8.
  Seed 2724's trace shows the dropped acks counted in an anchor, but once joiners in mid-copy count as holders, that seed
  passes without the fix. So no test fails without bug 8's fix.

## Choices

- **The log as the witness of linearizability**, and no search over histories. Versions give the order, so each answer is
  checked as it arrives, and the trace ends at the first wrong one.
- **Real cryptography.** Signatures took about a fifth of the time in a profile. Faking them would need a hook in the product.
- **A few kinds of fault in each run.** A run draws 2, 4, 8 or all 29 kinds. Bug 10 took 18 attempts to forge and 13 to
  revoke a release in one run.

## The first full 100,000

Four seeds failed, for three causes. None had shown in the first 45,000 of an earlier build.

| Seeds | Symptom | Cause | Fix |
|---|---|---|---|
| 71618, 97447 | `recover` dropped an applied block, and reported no loss. | A node that could not tell that the registry was rolled back by one block took a new term from it, and made one block. `recover` took the highest term. | A term wins only if a majority may have stored one of its blocks, or if the nodes with the highest applied block are in it. |
| 54470 | A leased derive was answered 9 s after the last confirm. The key was right. | After a long pause, a client's thread ran before the node's own had noticed the time. | The gate knows when the node's news lapses, and asks for a confirm after that. |
| 82237 | A node served 8.07 s after an anchor. | It counted the 8 s from when it learnt of the anchor. | It counts from its last round that did not yet show it. |

That fix left a case of the first kind: every node that applied the newest blocks had followed the false term, and a node
that `recover` did not reach had acknowledged a newer write. [The recovery's journal](recover.md#a-term-granted-from-an-old-head)
has its fix, three more cases, and the one that nothing can detect.

The second 100,000 found a fault that the first fix had opened (18129). `recover` could now pick a tip of an older term, and the one
node that had it then dropped it, on a delayed notice of the newer term. Every node refused for ever. A fenced node now drops no block.

## The third 100,000

These ran after the registry began to carry lone writes inside one region, and after `recover` learnt to doubt a term. 12,000 seeds of
a slightly earlier build had passed. Five failed, all in a recovery or just before one.

| Seeds | Symptom | Cause | Fix |
|---|---|---|---|
| 45357, 78551 | Two blocks were applied at one height, and a recovery stayed in doubt. | The whole registry went back by 1 s under a running sequencer. Its next anchor extended the term's chain, so the registry took it, and was again nearly current. Rebooted nodes could no longer tell, and followed a term that skipped the last carried block. | An anchor says which height its sender knows to be anchored, and a registry that is behind it refuses. |
| 7613 | `recover` reported a loss where there was none. | A node learnt a head from the tree before it learnt of that head's term, and reported the two together. | It reports the term that the head came with. |
| 62890 | `recover --accept-empty` told the admin to run `recover --accept-empty`. | The new group died before it had stored anything, and the order's one leave for a cold start was spent. | A repeated order gives leave again while the group is blocked. |
| 25667 | `recover` wanted `--accept-loss` after an honest change of term. | See below. | The test changed. |

I first took 45357 for the case that nothing can detect, since the registry was one block behind. The clue was its cluster time, which
was more than a second old.

In 25667 one node had applied carried blocks of a new term, and the other had rebooted with six blocks of the old one. Had the registry
been rolled back, the second could have acknowledged those and lost its mark of them, and both would show the same. Going on unasked
would turn a rare false alarm into a rarer silent loss. So the simulated admin now does what the message says, after 10 s, and every
invariant still applies. I considered trusting a leader that has run since before the old term, as a rollback needs a restart. But the lost
history may have used the same term numbers, so I left it.

## Admins, time, watches and the library

The faults that lost data in 0.1.0 were all outside the simulator: it had one admin who never erred, no lifetimes, no watches, and a
client of its own. It now has those, and the rule that nothing is lost unless the threshold was told what, and agreed.

For the library I weighed taking the I/O out of its driver, as the servers' protocols have it. That would have rewritten the path of every
request. Instead its clock, its random numbers and its dial go through one small module that a thread can replace, and Tokio's paused clock
does the rest. Runs still replay exactly.

| Symptom | Cause | Fix |
|---|---|---|
| An expired secret was erased, with no receipt in its block. | A put erased the expired record first, and then could not be decided, since the time was too old to count a lifetime from. | A put replaces the record in its own effect. Only a delete erases. |
| A watch's heartbeat named a version below what its client had seen, in 4 seeds of 4,000. | A copy or a recovery brings the state to the head without a block, so the history that answers watches stayed behind. That had lasted 200 ms, but nodes now also serve while no block can be made. | A watch is refused until the history has reached the confirmed head. |
| An idempotency key was forgotten early. | Every clock was 41 days behind at genesis, and the next restart caught up. | I first called it a limit: a key lasted by its writer's clock, but by at most an hour more, since one client a day ahead would use up its app's keys. Then another seed applied a retry twice. A key's age now goes by two readings of its app's clocks, so keys stay for 15 to 30 minutes, and longer after a change of sequencer. |
| A lifetime ended 3 s early, with the replicas' clocks in order. | Everything restarted, and most members' clocks were then behind, so they vetoed catching up. | None: the price of that veto, which keeps replicas that boot with wrong clocks from moving the time. |
| Cluster time fell in a recovery. | It had been pushed ahead, and a recovery goes no further than the admin's clock. | None. The check excuses it. |

While writing the check that time never falls, I saw that a recovery from empty disks would start at time 0, and the first sequencer
would then revive every expired secret. A recovery now keeps the time.

Each rule below was removed in turn, and seeds 0 to 299 were run.

| Without | Seeds that fail | As |
|---|---:|---|
| Expiry only hiding; erasure needing a writer's clock; revival | 202; 184; 15 | Nothing lost |
| One admin only cutting off; the destruction's wait by the admins' clock; erasing only destroyed apps | 17; 8; 13 | Nothing lost |
| A loss being named first | 21 | P2 |
| A node, or a replica, remembering the genesis | 6; 1 | P5 |
| The later word winning in a recovery | 11 | Progress |
| Ignoring steps of the wall clock; a lifetime's slack | 27; 41 | Time, nearly all |
| A watch telling deletes; a watch noticing a gap | 253; 155 | P2 |
| The library keeping one id; the library admitting doubt | 91; 22 | P2 |

No seed noticed the loss of three rules about time, which only scripted tests hold in place: a held-back correction, time through a
recovery, and a write naming the end of the secret that it found.

## A pong that was overtaken
Making a quarter of the seeds open their stores slowly changed every run, and one in 1,500 then had a node serve 9 s after the last anchor. A peer's pong counts
the anchors that it has lately seen, and a rise between two pongs proves an anchor after the first was asked for. A pong that was held up for seconds, and so
came after later ones that said 0, looked like such a rise. A node now ignores a pong that is older than the last.

## Seed 1443
It stalled in `recover` at 4ed6ff7, passed on later builds, and nobody knew whether it was mended or had merely become another run. Replayed there: two
releases are revoked, which makes two new generations of disk keys, and the registry is then restored from the copy that `init` left. It gives the only member
too few keys, so the member finds no secret on its disk, and does not look again when the recovery brings the others. That is the fault that a471353 mended. With
only that commit's change to the node, the run is the same line for line until the member reads its disk, and the recovery ends.

## Two excuses that were too wide
- Once most members' clocks had kept the time from catching up, no check of time held for the rest of that seed. Now that excuses only an early end, of a write that began
  before the time had caught up.
- The admin accepted a loss whenever a recovery waited for silent members and any revoked member had a slot, and this was not counted. Now every other member must be running, and it counts
  as an overruled doubt, of which one in 20,000 seeds is allowed.

With both narrowed, 2,500 seeds passed, and none overruled a doubt.

## Two seeds of 10,000, at commit 36cd285
- **1310: a revoked node took a write, 8.6 s after its revocation.** The oracle was wrong. The write was sent under a good lease, the simulated network held that datagram for a second,
  and the oracle dated it from when it was read. It now dates a datagram from when it was sent, and allows the lease's 8 s as before. With that alone, the seed passes on the same product.
- **563: a secret was not marked expired within 2 s of its end.** The product was wrong, though no read gave the secret. I had guessed at a fail-over, since the registry ended the term
  19 ms before the check. In fact the sequencer's clock had jumped back, so its timers stood still, while writes kept its term alive for 3 s. Lifetimes end in cluster time, yet the
  sweep waited for the sequencer's own clock. It now also runs whenever cluster time moves. Any change to the product moves a seed's run, so the proof is a scripted test with a frozen clock.

## A slow replica and a dead one
With three replicas, one host ran its clock slow and another was down. Cluster time is the highest that a majority of votes reach, so it followed the slow one, and a lifetime
that began then ended 4 s early. The oracle and the manual both said that a minority of wrong clocks changes nothing.

Two votes that differ can't say which is wrong. Letting the key nodes' clocks decide between them would let a fast replica and hostile key-node hosts push time ahead, which is the worse direction.
Holding writes with lifetimes until the third is back would stop idempotent writes for as long as a replica is down, after one suspended machine. So the product stays, and the manual says it.
My first excuse took any replica that had ever lied, and dropped the lower bound; a reviewer found it too wide. Now a lifetime may end early only by what the
clock that a majority needs has truly lost, and no more than the lag that was seen. A scripted test pins both ends.

## A step back that seemed right
Seed 3962 of 20,000, at commit 44e0c8a, ended with cluster time 4.8 s behind. A replica takes a new reading of its wall clock whenever that agrees with cluster time. But cluster time had stood still for 5 s, and
all clocks were then set back by about as much, for 200 ms. The votes followed, and did not follow the step forward. Cluster time now bears out a step back only if it has moved within the last second.

## Full disks that seemed empty
Seed 13332 of the same run lost acknowledged writes in a `recover` without `--accept-loss`. The registry had been made anew, so it had forgotten a release's revocation, and gave each node one key too few. Three nodes
could not open their disks, and reported them empty. Every member had then answered, and the recovery went on from the three others' older disks, 50 ms before the first of them got its key and said otherwise. The newer data was set aside, not erased.

A node whose own saved view names more keys than it has now reports no disk, and is waited for. **The seed still fails,** though safely: the recovery now asks for `--accept-loss` without need. Since
[chains of an earlier era](recover.md#a-longer-chain-from-an-earlier-era) are left out, a damaged disk's lower head is the highest that remains, and no whole chain vouches for it.

## Still open, of 20,000 seeds at commit 44e0c8a
- 15696 and 18818: cluster time ends far off. In both, every clock was set wrong in the first 40 ms, before the cluster had any time. They are not traced.

Seeds 4772 and 5112 of that run were faults of the product, and are mended: see [damaged stores](pooling-damaged-stores.md) and [recovery](recover.md).

## What a reader found in those fixes
An independent reading of b464082 found three defects. None has been reproduced or mended yet.
- `sure_version` trusts the tip when the registry's head is in the tip's term. A registry rolled back into that term, with a witness that knows a later term's head, can still show too high a version, at format 3 too.
- A node asks for missing keys by its current view, but `answer_fence` waits by its saved one. One that stays seated through an adoption can stall `recover` until it restarts.
- The loss's message says that its version "is in block" so-and-so, which is the tip, though the version may now be an earlier block's.
