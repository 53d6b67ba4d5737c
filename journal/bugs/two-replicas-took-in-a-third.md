# Two replicas that ran on unheard took in a third

## What happened
Slots A and B are lost, so C, D and E are the voters. D and E are cut off, and run on. A second group forms without them, and acknowledges a write.
Then C comes back to D and E on an old or empty disk. They take it in as a [guest](../a-region-and-then-a-replica.md), with no cold start and so no roll call, and serve the older state.

The second group can form in two ways.

| By | At format 6 |
|---|---|
| Old disks of A, B and C, from a time when D and E were [off duty](../slots-on-duty.md) | Refused, since every slot had to answer |
| `recover --dead` for D and E | The same loss. I had taken it for new, until the model's case `gaps/format-6` found it in three steps. The manual of 0.6.0 promised nothing there |

## The bound
D and E see the same when C has merely restarted while a region is down, and every release since 0.2.0 serves that. So only the key nodes can tell, or the second group must not form.

| Option | Verdict |
|---|---|
| Take the duty out | It leaves the second way open |
| Take in no guests, and start cold | Sound. But the roll then waits for the lost region's key nodes, so any restart of a replica during a region's outage would stop the cluster. And a group that is shrunk but has every slot on duty could not start cold at all |
| A branch at each gap, with the whole roll call | The same outage |
| A branch at each gap, which ends once most members have run on | Closes the second way, since a recovery asks those members. Not the first: old disks name old members, and most of the present ones may have joined since |
| That, and only while the two have never been off duty together | After one outage of a region, a case that 0.6.0 served would wait for ever after |
| **That, and a cold start spares a slot only on the word of processes that have run on** | Chosen. Only `--dead` can then make a second group |

## The two rules
**Survivors vouch.** A process that has voted, and has not restarted since, has a log that is no old copy. If each commit needs one of those, the duty in their best log is the present one. Otherwise the cold start needs every slot, as at format 6.
The duty must be that of *their* log. My first rule took the best log of all, which may be of a lost history with a higher group number.

**A gap begins a branch.** The leader counts a newcomer's disk only from the entry that says so, and only once a quorum of voters has that entry too. Without the second half, two newcomers and the leader let Raft commit up to a lagging voter's last entry, short of the branch.
A quorum check counts only identities that the leader's answer names. I first let each guest decide when it counts. But its answer can come long after the leader's, and so confirm a summary from before the gap.

Three things went wrong on the way.

- A seed hung. Raft hears no ack until the gap's entry is stored, and sends a newcomer only one message until it hears one. With a megabyte of entries in front, that entry never left. The leader now sends on past a held ack.
- The founders of a cold start were taken for newcomers, by their reports from before it. No guest is taken in a group's first half second.
- The new branch proposed the members' stored blocks again, as after a cold start, and requests were late for up to 4.3 s. But this log is whole. So the gap ends the term first, and those blocks are void as in any change of sequencer.

## A boot that passed for one that had run on
A leader without a quorum still puts a rebooted node's seat in its log. That commits just before the branch, so the view from before the gap names a process that booted during it, perhaps from an old disk.
A cold start had the same hole, if that leader's log was the best. Now a process says that it has run on only once a registry that was not in doubt has confirmed it.

## The price
| Case | Before | Now |
|---|---|---|
| A region is down, and one replica restarts | Serves | Serves after a new term. In the simulator, reads and writes are late for 0.8 to 1.6 s |
| A region is down, and a second with one replica restarts, with its key nodes | Served | Waits for the first region's members, as the other four pairs did |
| Slots are off duty, and all the rest lose power | The registry came back | It needs those slots or `--dead`, as at format 6 |

Witnesses lift both waits.

## What is left
If the recovery gave up most members along with D and E, and all of those run on, nothing tells them from the restart that must be served. That is a limit in the trust model.

**Tests.** The model `gaps`; `tests::gaps` and `old_disks_form_no_group…` in `crates/consensus`; `replicas_that_were_declared_dead_while_they_ran_call_the_roll` in the simulator.

## What a review made of that
A model that had not written this read it, and ran it. **It is no limit, so it is a known issue again.**

- The case is wider. A plain `recover --dead` from old disks that name only 3 of 9 members gives nobody up, and the older value was served in 3 of 3 runs on real processes. The model `gaps` has no members, so it could not see that. The guarantee's second case was false as worded, and now excepts it.
- D and E can't tell C's old disk from a restart, but they can tell an empty one.
- "Must be served" is a choice: the table above has two sound designs. It is a trade for a replica's restart while a region is down.

[A later page](replicas-that-were-declared-dead-run-on.md) proves that no design avoids a trade, and closes the part that costs nothing.
