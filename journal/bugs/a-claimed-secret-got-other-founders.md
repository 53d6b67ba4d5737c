# A claimed secret got other founders

**Found by** a model that tested the roll call on real processes, in 4 of 4 runs. [The roll call's model](../a-model-of-the-roll-call.md) had left the genesis out.

**How it showed.** The replicas and founder A start from snapshots of the 0.6 s in which the secret is claimed, and not yet anchored. Two new nodes become founders there, and acknowledge a write with A. A stops, and the replicas get their later disks back. The true founders B and C have run on, so they vouch, and the older value is read.

**Cause.** The short cut rests on this: every history that leaves ours begins with a block that most of *our* members stored. But founders become members without a block. So one secret could be anchored any number of times, each with other founders and another minimum.

## Options
| Option | Verdict |
|---|---|
| The claim names the nodes that may become founders | The suggested fix. The claim is made when the first three have slots, so the other 197 of a large start would all queue at the join window. It also leaves a subset: three of five founders have a majority of two, which the five's record would spare |
| The record of the past notes every state that could be anchored | The first two holders may share a region. By chance, clusters would then lose the short cut at a gap |
| A cold start drops the claim | It misses a leader's disk with an anchor that was never committed, while its successor anchors the same secret with more founders |
| That, and the founders are committed one entry before the anchor | Safe, but a new command and a new field |
| **Only the leader that took a claim anchors it** | Chosen. A leader's log only grows, so it has one anchor for that secret, on whatever disk |

A new leader drops the claim that it finds, and the nodes make another secret. So early disks are now like those from before the claim: another cluster, which the admins' folders and the clients' certificates refuse.

That left one way for two leaders to take one claim. A node repeated it every 300 ms, and a host could hold a repeat back for another history. So a node now makes a new secret for each message, and keeps them until one wins.

**Cost.** A change of leader during the genesis begins it again, which takes about a second. No format changes. A replica of 0.7.0 still anchors a claim that it finds.

**Tests.** `disks_from_the_genesis_give_its_secret_no_other_founders`, `a_new_leader_begins_the_genesis_again` and `a_node_claims_each_secret_once_and_holds_whichever_wins`.
The roll call's model now finds the loss without one set of founders, and `genesis/founders.rs` shows that the two rules give that, and that each is needed.
The tester's case stays, as `disks_from_the_genesis_get_other_founders`. It used to give up if the early disks took no write. Now it goes on, and must read the last acknowledged value.

A tester noted that replicas with a genesis file drop such a claim, and take no other. They have gone back, so that takes `recover`, as from a first log: `a_recovery_brings_back_a_secret_whose_claim_such_disks_have_dropped`.
