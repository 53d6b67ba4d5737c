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
