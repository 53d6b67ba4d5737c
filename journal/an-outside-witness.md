# An outside witness

## The problem
The promise is that an acknowledged write is never read older, also after disks go back. [The guarantee](the-guarantee.md) kept it only while one member's disk had not.
And admins had to choose between restarts that wait for every member, and the standing excuse, which gives the protection up. In one trial 8 autoscaled nodes of 14 never returned, and that took two admins.

No rule inside the cluster ends either: [the servers see the same](bugs/limits-of-trust.md) after a power cut and after every disk has gone back. CCF and Signal's SVR2 avoid it by never resuming from disk. ROTE and Nimble ask other machines which state is the latest.
Key nodes' disks are only a cache of what the registry anchors, so it is enough to guard the end of the registry's log.

[The manual](evidence/mechanisms-from-the-guides.md#witnesses-how-it-works) has the five rules. This entry has the choices.

## Where a restart is checked
The first design put it in the cold start: the coordinator sends its group's number and its best log's rank, and the witness compares and stores them in one step.

| Option | Verdict |
|---|---|
| In the cold start, before a group forms | Without a group the registry takes no order. So `recover` and the way past lost witnesses would each need a second path, inside consensus. And group numbers come again once the promises have gone back |
| By the last block's mark, as a key node objects | The mark is known only after the commit, which costs every write a round trip |
| **After the group forms, by a rank that the state machine keeps** | Chosen. Consensus gained one hook and three getters. The rank stands still until the group is admitted, or its own first entry would lift old disks past the record |

A group draws a *claim*, as a Paxos proposer draws a ballot, and the witness is only an acceptor: it compares nothing but claims and ranks. A registry that sees that it is behind sends no claim, so old disks don't shut out one that serves.
One that is outbid claims again. If it then finds another's note, it stops, so a clone does not even go on serving reads.

## What waits for the witnesses
"Without two, reads go on and revocations bite" decided this.

| Option | Verdict |
|---|---|
| Apply an entry only once it is witnessed | Everything would be covered by one rule. But one unwitnessed write then blocks every revocation behind it, and it can't be voided, since another replica may have heard the witnesses and answered it |
| Hide the unwitnessed head from key nodes | For the same reason a read must show that write. And the next term begins from the true head |
| A witnessed version in each stamp, and down the relay tree | Three messages and the hubs would change for every cluster |
| **The node that took the write asks its nearest replica, and the question stays there until there is news** | Chosen. It is sent with the forward, so a lone write waits no longer for it. A busy node has one question under way at a time |

The price is that a read can show a write before it is witnessed. While the witnesses are down that would go on for hours, so after 2 s nodes refuse new writes.

Only writes and orders are told. An idle cluster's witnesses then sync nothing, and a rollback that loses nothing restarts unattended.

## Five things that the first design lacked
Each was found by writing the rule down, before any run.

1. **A rank can cover an entry that its log lacks.** An entry of term 1 may commit only in term 3, while a note of term 2 outranks it. So an entry counts as witnessed only by a note from the term in which the replica saw it committed, or a later one.
2. **A note that is sent before the commit can't know what an order will do.** Its rank would cover a revocation that a recovery, going by the rest of the note, would not look for. So no write is foretold past an order. It is told after its commit.
3. **Former admins could accept the loss of their successors.** On disks of their time they are the threshold. The note names the admins, and a recovery needs those or their heirs.
4. **Old disks name old witnesses.** A change needs two of both lists, and the note names the new list, which a recovery follows. Without that, the old list would state too small a loss, and the new one would later admit the disks that were given up.
5. **A witness could dictate to a recovery,** by making up admins or successors. The registry signs each note, at about one signature a commit.

The model then found a sixth. I had taken "serve only once the witnesses have a note of this group" for a rule about accepted losses. Without it, a plain restart serves a write that was on the leader's disk and at no witness, and the next rollback loses it.

## Going on without them
`recover --accept-loss` does not drop them. Admins type that in every bad recovery, and hosts can hide two witnesses whenever they like. It takes an order of its own, `witness remove --accept-loss`, after which the roll is called as if there had been none.

## The disk
A witness's id is the hash of its TLS key, and that key is in the record's file. So one that has lost its record can't answer under its name, and no rule has to say so.
The key is made at the first start, since a folder that came with a key could be put back. Each write stores two copies in one half of the file, with one sync.

New clusters could name their witnesses in the trust root, which would cover disks from before `witness set`. I left that out: every client hashes that layout, and such a root could never go on without them.

## What the simulator found
The first 150 seeds of disasters had three kinds of failure.

| Seed | What happened | Change |
|---|---|---|
| 53 | Damage cut the replicas' logs back to a record from before `witness set`, although every disk was from after it | Each replica writes its log anew, as one record, when the witnesses change |
| 31, 150 | An emptied registry knows of no witnesses, and said "Done" to a revocation. The command passed that on, since it took such a registry for a new one | It now says "In the registry only", as it does in every other recovery |
| 33 | `status` asked for later admins, and did not say which | The note has one of their keys |

The first measurement found a fourth. Writes took 63 ms longer in each region: I had read the log's end as a proposal's position, but proposals join the log only at the next poll. So no write was told before its commit.

After those changes none of 400 seeds failed. They had 1,603 disasters, 573 recoveries with a shown loss and 230 replacements of a witness.

## What a review found
A model that had not written the code read it against each promise, and followed every place that says "Done".

**A keeper's `publish` said "Done" at the commit.** It can withdraw an issuer's stolen key, and its entry in the admin log was told to the witnesses, but nothing waited for them. The notary now says "taken" until the log is witnessed, and the keeper already repeats on that word.

**A Vault token's end was not told at all.**

| Option | Verdict |
|---|---|
| Each cold start ends every token | Five lines. But programs that log in only by the clock would be locked out for 15 minutes after a power cut, in the very clusters that are to restart unattended |
| Show it in the view at once, and have the node ask until it is witnessed | It would bite without the witnesses. It needs a new ruling, and a second round for each end |
| **Show it in the view only once it is witnessed** | Chosen. Nodes already answer by the view, so only the registry changes. It costs a second commit and the witnesses' round trip. Without two witnesses the token keeps working, and its holder is told so |

Disks from between the two commits have all that the witnesses know, so they are admitted. The entry that lets them serve therefore also shows the tokens that waited. Disks from before need a plain `recover`, which ends every token.

**A replica that reached no witness stopped its key nodes' writes,** since each node asks its nearest. As leader it also held up a cold start for good. One region's broken way out to the internet is enough for that.
Handing the lead over would mend only the second. Replicas are attested, so one can vouch for what a witness said: a replica that has heard fewer than two for a second now also asks through the others. With one dead witness nothing is relayed.

None of 300 fresh seeds failed before these changes, and none of 200 after them. All 34 mutations that have a test were caught.

## What a write costs
Median milliseconds for one write at a time.

| Where | Without witnesses | With them |
|---|---|---|
| Simulated, from each of three regions | 135.45, 199.70, 244.70 | 135.65, 200.00, 244.95 |
| Simulated, one region | 5.95 | 6.05 |
| Real processes on one busy machine, a debug build, four runs | 12.86, 12.79, 12.97, 14.02 | 13.15, 13.06, 13.97, 14.34 |

The witnesses' round trip runs beside the commit's. One that is farther away than the registry's majority would add the difference. Nothing was measured between real regions, or under load.

## The model
`witnesses` in `testing/models` has three witnesses and a fourth that replaces one, claims that reach each separately, clones, plain recoveries, accepted losses with held orders, `--keep`, and a change of admins.
The registry's disks are one log there, so it has no terms, and the first two points above rest on unit tests. [Its cases and rules](evidence/models.md) are listed with the others'. A case with both a replacement and a change of admins did not end in 500 s.

## What is left
- 20,000 disasters, a tester, a power cut of 60 nodes, and a write's cost between real regions and under load.
- Seeds with clones, and with witnesses that lie or go back.
- The audit trail's anchors are not told. That would cost an idle cluster's witnesses a sync for each.
- The admins' logbook does not remember the witnesses, so disks from before the first `witness set` are not noticed.
