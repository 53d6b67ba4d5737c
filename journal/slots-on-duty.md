# Slots on duty: a cold start that does not wait for the dead

**The skip of the roll call, below, [was taken out again](bugs/a-replica-declared-dead-skipped-the-roll.md).** The times here were measured with it. Commit 1dd3b341 has it, with the model `survivors`.

## The problem
In a full-size run one region lost power, and later a second restarted. For 12 s most replicas and most key nodes ran, one region had never stopped, and nothing was served, since a cold start needed every slot.
That made 2.5 million of the day's 5.5 million late requests. Had the first region stayed down, so would the cluster, until the admins signed. With three replicas, one that was down and one crash did the same.

[Demotion](a-region-and-then-a-replica.md) covered one restart beside two lost slots. It did not cover two, because the voters that are left then have no quorum.

## The bound
Let f slots be hostile. Two sets of slots that can each go on alone must share a running process, or f+1 slots. Otherwise the hosts clone the shared slots, each side takes the others for dead, and both go on. Old disks do the same, one side after the other.

Put slots a and b in one region, c in a second, and d and e in a third, which is lost.

- If c, with a and b restarted, may go on, then every commit must have needed all three. Any set without c shares only a and b with them.
- So a, b and a returning d can't go on without c, as they did at format 6. **No rule serves both orders.**
- To outlive the sudden loss of any one region, each pair of regions must be able to go on. So a replica that dies *in* a power cut of everything can't be done without, with five slots.

## The options
Times are a quorum check's round trip from each region. Only the rows that say so were modelled.

| Design | ms | Serves a second region's restart | Gives up |
|---|---|---|---|
| Every slot answers, as at format 6 | 65, 65, 80 | Only if that has one replica | |
| **Slots on duty** (modelled) | 65, 65, 80 | Yes | The other order |
| One named survivor is the only voter | 65, 65, 80 | If it is that one which runs on | Its own restart |
| Four of five (modelled) | 65, 65, 140 | No | The sudden loss of a region with two replicas |
| Four of six (modelled) | 65, 65, 80 | No, but one replica may die in a power cut | Up to 140 ms while a near replica is down |
| Nine slots with f=2 | 65, 65, 80 | Yes | Safety, if one region's disks go back together |
| Four regions, three needed | Up to 140 | Yes | Needs a fourth site |

[The manual](../docs/internals/registry.md#slots-on-duty) has the rules.

## Both orders, on both designs
The simulator, nine key nodes. One region loses power, 14 s later a second, and 14 s later one of them returns. Format 6 is the old design, in the same build.
The figure is the time from that return until every running node has taken a write. There are six ordered pairs of regions, with one run each.

| Replicas | Returns | Format 6 | Format 7 |
|---|---|---|---|
| 5 | The second | 2 of 6 pairs, in 1.15 and 1.7 s | **6 of 6**, in 1.15 to 2.0 s |
| 5 | The first | 2 of 6, in 1.3 and 1.4 s | 0 of 6 |
| 3 | The second | 0 of 6 | **6 of 6**, in 0.95 to 2.25 s |
| 3 | The first | 0 of 6 | 0 of 6 |

So the old design served 4 of these 24 runs, and the new one 12. The two that it gives up are those in which the region with one replica fails second and stays away.
It also gives up a cut of over 10 s that moves, with no gap, from the region with one replica to another; for the other regions, demotion already had that price.
We chose the new one. It serves more cases, and the likelier ones, since restarts are short and long outages tend to last.

On real processes, `region-then-region.toml` and its like for three replicas were run once for each ordered pair, on a machine with a load of 60 to 130 on 32 cores. Writes paused for 1.79 to 2.75 s with five replicas, and for 1.59 to 3.50 s with three. 0.6.0 paused for 23 to 27 s, until the first region returned.
The one miss had the two farthest regions left, and lost a second to a term that was ended before its sequencer had links to the restarted nodes.

## The roll call was the next wait
With a third of the key nodes off and a third restarted, no majority has run on. In the prototype the registry had its quorum after 1.3 s, and yet nothing was served for 22 s.
But the roll call only guards against the registry's going back. If every commit needed a process that has run on, that has them all in memory.

| Where to keep "no roll call" | Verdict |
|---|---|
| In the founders' memory, as the prototype did | A later leader, or a replica that joins, waits for the dead again |
| Begin the branch without a probation | The probation also holds reads until the first anchor while a member is unheard. Without that, its stored block could renew a secret that a read had found ended |
| **In the command that begins the branch** | Chosen. `State::needs_roll_call` is the one place that asks |

## What differs from the prototype
- **The log has the duty once,** as the committed set and the later shifts. The prototype kept it in each entry, and scanned the whole log for every ping's answer.
- **A slot that any replica hears stays a voter,** unless only a bare majority is left. The prototype demoted one that only the leader missed. With three slots, the leader's death then stopped two that ran and heard each other.
- **A lone slot is demoted only if it can then go off duty.** Otherwise demotion has its price and no gain. An existing test showed this, which the prototype had changed.
- **A survivor counts only if the best log continues its own.** A restarted replica can bring a higher log from a history that was given up.
- **A replica is ready only once it is on duty,** so that a rolling restart can't stop the next one too soon.
- **Formats.** New fields take no bytes while every slot is on duty, and a replica sets none before its state has format 7. Records already began with a byte of 1, which is now the format's number.

## What the models found
`duty` and the cases `shifts` hold at every size, with elections among five slots, replaced replicas and `recover --dead`. Five slots with both an election and a boot did not finish in 22 minutes on 3 threads. Two conditions of [the guarantee](the-guarantee.md) had to be said aloud. Both take more than a minority of the slots.

**A slot that was declared dead counts as rolled back.** Its disk may say that it and two others are on duty. If it returns, and those two go back, the three start without the rest. It always used up the minority, but that ended sooner, since every slot answered.

**A replica that runs on unheard, while most others start from old disks, counts as a clone.** The first model stopped at the first lost commit, and so could not see this. `survivors` lets such a history go on:

1. Slots a and b are on duty, and their disks are copied. Later b and c are on duty, and c is cut off.
2. a and b start from the copies. No key node objects, since those went back too. They take a write.
3. b goes back to its later disk, and starts with c, which has run on. No roll is called, and the write is lost if its nodes are off.

| Weighed | Why not |
|---|---|
| Survivors must meet every duty that there ever was | After one outage of a region, that region could never again be the survivor |
| Always call the roll | Two voters that ran on take in a third from an old disk without any cold start, so this does not close it |
| One member must have run on too | It narrows the case, but that member may have joined after the copies were made |
| A survivor counts only if it heard the others lately | No server's clock may decide a promise |

So this is a trade, and no limit: a registry that always waits for every slot has no such case. It [was closed later](bugs/two-replicas-took-in-a-third.md), by refusing step 2.

My own mistakes in the models: an off-duty process could lead, and destroying a retired replica did not count as a rollback of its slot. Each gave a counterexample that the product does not have.

## A wait that each leader began anew
A test on real processes found that each new leader counts a voter's silence from its own election. With an election every 8 s, a lost region was still on duty after 47 s. 
The plain fix is to count from the process's last answer to a ping. But a replica that was cut off itself has heard nobody for as long. If the cut then moves and it leads, it would demote at once two that have only just gone, which the 10 s exist to prevent.
So every member adds up each voter's silence, and only while it hears a quorum. With a new leader every 3 s, lost slots are off duty within 13 s.

## Seeds that catch the mutations
The prototype's seeds missed all three mutations that they were tried on. Random faults seldom build the one shape that matters, which the bound gives: slots go off duty, and then each hostile slot takes part on both sides of a cut.
`tests/sequences.rs` builds that in every round, at a moment just after some disk's duty has changed, with clones from the disks of such moments. Among five slots its first 60 seeds catch three: a commit or a confirm that counts slots off duty, and a cold start that ignores an unsettled shift. One seed in 150 catches a commit that ignores such a shift.
Three more mutations of the duty need rarer moments, and have only scripts and the models. Among three slots the seeds caught none of the three that I tried, since Raft's own two voters mask them there.
The whole simulator has losses in sequence too, in one ordinary seed in four. It can't put a clone on the other side of a cut, so it uses old disks, one side after the other.

The harness's `kill_and_close` let the dead process's last answers arrive after its links had closed. That undoes the close, so many short losses demoted nobody. The new tests use `crash`, which drops them.
