# A region, and then a replica

## Problem
Five replicas stand 2-2-1 in three regions. With two lost, a restart of a third ended the quorum for good: its identity died
with it, and a cold start needs every slot. The cluster was down until an admin answered for the two.

The survivors can't simply trust the restarted replica's disk. To them it looks the same as a clone, whose original has
gone on committing with the two that they can't hear.

## Options
Both were modelled before any code (`kedge-models shrunk`).

| Option | Result |
|---|---|
| Key nodes vouch for a cold start by three slots | A stale confirm in 5 steps, with one cloned slot. The model grants that every commit reaches the nodes and that they then refuse the old group. That group still confirms for a minority of nodes and signs leases. Closing that would put a majority of nodes on every read's path |
| Demote the two, and go on as a group of three | Lost commit in 9 steps: two disks are a minority that may be rolled back |
| The same, and a commit waits for three disks | Stale confirm in 8 steps. Two voters of three are a quorum, and two slots may be cloned, so their clones answer a cold start while they go on |
| Commits and confirms both need three slots, any learner counting | Stale confirm in 10 steps. A process promises a later group, and then joins the old one on an invitation from before |
| **The same, counting only learners that have promised no later group** | Safe: 15,002,555 states with two boots |

The third row was the design that we expected to build. The price of the last is that reads can't go on with two processes:
they wait until the restarted one is up. Leased derives don't notice.

## Building it
- Adding a learner is a commit, which here needs that learner's disk. So a shrunk group's leader sends its log to a newcomer
  at once, as a *guest* with a progress entry and no place in the configuration. A plain learner, added locally, would have
  failed during a swap, which is just when a second restart needs it.
- The library commits on a majority of voters, and has no hook. The leader passes each ack on only as far as three slots have
  stored. It does so in every configuration, since an ack from before a change counts after it.
- Followers' early commits and clients' own confirms count only voters. A shrunk group makes no early commits, and a client
  needs all three voters.

## Measured
| | Median | Worst |
|---|---:|---:|
| A survivor restarts, until a confirm (consensus tests, simulated time, 200 seeds) | 290 ms | 840 ms |
| The same, until a commit | 420 ms | 925 ms |

On real processes in one region, service was back 0.2 s after the restart. At full size on separate machines, writes
paused for 0.13 s. 3,200 seeded runs of five slots, half of whose
storms begin by losing two, lost nothing. One simulated restart of the leader took 1.8 s to elect another; we did not find why.

## What it costs
- If the lost region comes back from a partition just as another is cut off, its two replicas and the fifth used to be a
  quorum. Now they wait. No rule gives both: the survivors' pairs must be quorums, and must meet every other quorum.
- A replica whose disk holds a promise from a cold start that was called off can't be the third slot.
- Three slots would have to shrink to one voter, whose own restart would be fatal, so they don't.

## A cut that moves
The first cost above turned out to be easy to meet. Cut off two replicas for 3 s, and then two others in their place: writes stopped
for as long as the second cut lasted, with three of five connected. Without demotion the gap was 0.6 s.

No rule within the registry serves both. Call the survivors A, B and C, and the demoted D and E. A restart of C needs A, B and a new
process of slot C to be a quorum. The moving cut needs C, D and E to be one. If the new process is a clone, both sides go on at once.
`kedge-models shrunk/without-DemotedHaveNoSay` finds that split.

| Option | A cut of up to 10 s moves | A third replica restarts | |
|---|---|---|---|
| Never demote | An election | Down until the two return, or an admin acts | 0.1.0 |
| Demote after 1 s | Down until the second cut ends | Survived after 1 s | 0.2.0 |
| **1 s if a link was closed, at once for a planned stop, and otherwise 10 s** | An election | Survived, but for a crash in the first 10 s of a silent loss | Chosen |
| Key nodes cast a one-time vote between the two sides | Both | Both | Not built |

The two cases differ in what the survivors see. A killed process closes its links, and its identity can never vote again, so demoting it gives up
nothing. A planned stop can ask for the demotion first. What is left is silence, where the question is which comes sooner: the next move of an
unsteady network, or an unrelated crash of one of three machines. In the first seconds it is the move by far, and the longer the silence lasts the
less so. Ten seconds is a judgement, not a measurement; it is also when a silent link is closed.

The last option looks safe on paper, since a node's boot can't be cloned and so can keep a promise in memory. But both sides would have to ask, the
side of C, D and E would have to change Raft's configuration without a quorum of it, and the registry would come to depend on the nodes. We did not model it.

`a_cut_that_moves_from_two_replicas_to_two_others_costs_an_election` tries all 30 pairs of pairs, and a leader is there within 1.2 s in each.
