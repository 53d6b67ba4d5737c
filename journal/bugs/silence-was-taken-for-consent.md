# A restarted cluster took a member's silence for consent

**Found by** a model, as a tester, on real processes. Release 0.5.0 listed it among the limits that no design avoids, and a model's review showed that this held only for a cluster that must restart unattended with a node dead. The brief promises the opposite.

**How it showed.** One node of three missed a write, a second and the replicas went back to before it, and the third was off. The two served the old password, and served a revoked client. A plain `recover` said `"lost": null`.
The same happened with no old disk under any key node, if a dropped or removed majority came back under old replicas.

**Cause.** A probation ended on any majority's block, nodes served on any majority's pings, and a recovery went on from any majority's states. Majorities intersect, but after a restart the node that they share has only its disk to go by.

**Fix.** One rule, in `registry/roll.rs`, for a cold start and for a plain recovery. Every member of the last view that the key nodes bore out must answer, unless:

| Exception | Why it is safe, or whose risk it is |
|---|---|
| Most members answer with the very processes that this view seats | Each remembers all that it has stored since, and one of them is in every majority |
| That view has revoked the member | It has no say. A revocation since the restart does not count, or one admin could end the wait |
| The admins' threshold has signed `node remove --accept-loss`, `recover --accept-loss` or `node excuse --accept-loss` | Theirs |

Until then the leader names no sequencer, and no replica tells a node that it is in a majority.

It differs from [the two prototypes](../two-roll-calls.md) in these ways:

- **The answer is a message that nodes already sent.** A node whose log stands still reports its links, with its view's epoch, and only once it has checked its memory and its log. So the rule holds at format 5, and with key nodes of 0.5.0.
- **No node claims to remember.** The registry compares the answering process with the one in the proven view. That stays right over repeated cold starts.
- **A node without its view needs no clause.** That clause made most of the prototypes' stalls. The node's [mark](a-node-without-keys-could-not-tell.md) now objects for it.
- **A paused process has not run on.** The narrower prototype lost writes to a paused majority that was dropped or removed. Its mend covered only drops, and stopped a cluster whose replicas restarted beside two dead members of five. Now a node says that it stood still for 1.5 s. That needs format 6.

A model, as a tester, then found these in the fix, on real processes:

| Found | Mend |
|---|---|
| A recovery took a member's view for its answer, although its log was unread, and lost a write | It must show its disk |
| I had kept the prototype's demand for a majority of those who stay. With a removal pending, that stopped a quorum which had run on | Dropped. What it guarded is within the limit below |
| A member whose release was revoked ran, and was waited for | It is waited for only while it is off, since most such members come back upgraded |
| A half-signed `node remove --accept-loss` passed at a later power cut, and did not say what it risks | It lapses at a cold start, from format 6, and signers are told |
| The advised `recover --accept-loss` lacked the `--dead` that it needs | It has it |

**What no rule reaches.** A majority that is cut off and runs on, under replicas that go back to the seconds between that cut and its removal, sees just what it sees when replicas restart beside dead members. That restart must need no admin.
Nor can an old view name a node that joined later.

**What stays.** A plain `recover` also believes a majority that has run on, so it can go on from nodes that were cut off and removed, if no signer knows of that.
The tester also showed that a member which stored the last write, and never heard that it was anchored, answers without objecting. Every power cut can leave such a block, so the fix would be for a cold start to go on from the longest log, as a recovery does. That was not tried.

**Cost.**
- A power cut after which one member stays off is an outage, of derives too, until it returns or the admins sign. Among 60 nodes that may be most power cuts.
- Every cold start waits for the slowest member to read the end of its log, and for one report of links.
- A plain `recover` after most nodes have restarted needs every member.
- Tests that let a second history grow while a node is off now sign the standing excuse first. So do two thirds of the simulator's rollback seeds.

**Tests.** The registry's `roll.rs`, the simulator's `absent.rs`, `nothing_is_served_or_recovered_while_the_only_node_that_remembers_is_off`, and on real processes `a_power_cut_waits_for_a_dead_member_until_the_admins_give_it_up`.
