# Replicas that were declared dead run on with most members

[A review](two-replicas-took-in-a-third.md#what-a-review-made-of-that) called this a trade, with two sound designs. This page shows that every sound design gives up a case that 0.6.0 serves, or keeps state beyond the hosts' reach. It also closes the part that costs nothing.
The rest stays a known issue, since it was traded. A model that did not write the proof has checked it, and its four corrections are in.

Release 0.8.0 pays that price, for [the gap](a-gap-did-without-most-members.md) and for [the higher minimum](old-disks-had-other-members.md).

## The case
Five slots. A and B are down with the members W, a third of all. D and E are cut off with the other members, and all of those run on.
The admins run `recover --dead` for D and E, and A, B, C and W acknowledge a write. Those stop, and C returns to D and E on an older disk. That is a *gap*. Most members have run on, so no roll is called, and the older value is served.

| Variant | The recovery does without most members because | Expected failure |
|---|---|---|
| Accepted loss | `--accept-loss` gives them up | `most_members_run_on_with_replicas…` |
| Plain | Its disks are from before they joined | `later_members_run_on_with_replicas…` |

## No rule closes it for nothing
The premises are Kedge's targets, and what release 0.6.0 does:

- **Serve.** Requests are on time again 3 s after a fault that left no majority has ended, with no operator. So with A, B and W down, C's return needs no admin, however long it was off.
- **Recover.** If D and E are gone for good, the admins can go on without them, and clients keep their profiles. With `--accept-loss` they can do without most members too.
- **Hosts.** They can cut any link, stop any clock, and put back any file of any server. That includes a replica's note, and the authority's folder.

Call D, E and the other members X. In all three runs A, B and W are down at noon, and a secret has the value 1.

1. C and the authority lose power at noon, and start from their disks at one. A client reads at X. By *Serve* it gets an answer, which is 1.
2. X is destroyed at noon. A, B and W start, the admins recover, and a client writes 2. By *Recover* that is acknowledged.
3. X is cut off at noon, and the disks of C and the authority are copied. All others get the messages of run 2, so the write is acknowledged. Then they stop. At one the cut ends, and C and the authority start from the copies. A new client reads at X.

From noon to one, X hears nothing in runs 1 and 3. After one, the same processes start from the same files. So whatever rule answers in run 1 answers 1 in run 3, although W still has the 2.

For the plain variant, let W have been the only members at nine, and copy every disk then. In run 2 the power fails at nine, D and E never return, and the admins recover at noon with every member that there is.
In run 3 an issuer has added the other members since nine, and the admins have run no command. At noon A, B, C, W and the authority start from the copies of nine. The admins' folders and clocks are as in run 2. The rest is the same.

| Weighed | Why it is no way out |
|---|---|
| Call the roll only after a long gap, and let `--dead` wait that long | It breaks *Serve* for fewer restarts, so it is a cheaper trade. But hosts can stop X's clocks, so it needs clients' times, which plain ones don't send. Not built |
| Refuse a C whose disk is empty | An old disk passes. And 0.6.0 takes in an emptied replica while a region is down |
| `--dead` always takes `--accept-loss` | The admins give it in run 2, and so in run 3 |
| `recover` tells the authority, which C needs to boot | It takes a new message and a new stored value, and its folder can go back like C's note |
| `--dead` makes a new trust root, as a restore does | Sound for clients that have moved. But each must then get a new profile, which *Recover* rules out |
| A gap calls the roll of a cold start | Small, and as sound as a cold start, which [has a hole of its own](#a-find-on-the-way-a-higher-minimum). It breaks *Serve*: [see below](#the-fix-that-was-left-out) |
| **Witnesses** | They are outside the premises. `witnesses_stop_them…` runs both variants, with D and E cut off from them too |

We kept *Serve*. A replica's restart during a region's outage is an ordinary event. The loss takes the admins' signature on something false, as with `restore --old-is-dead`, and then a rollback.

## The part that had no price
The proof needs C's [note](../../docs/internals/storage.md#volumes) to go back with its log. The product did not: a replica whose `data` was emptied or restored joined D and E, although the note beside it named the later group.
Only a cold start read the note. That is the likelier accident, since the manual says to keep the note out of snapshots.

Now such a replica promises a higher group before it follows an earlier one's leader, and takes a new identity. A group with a quorum takes it in as before. One that needs it must start cold, which calls the roll.

| Option | Verdict |
|---|---|
| Count the note's group as promised | The host writes the note. One high number would use up the groups' numbers for good |
| Report the log as of the note's group | An empty disk would no longer count as empty, and `--accept-empty` would not be asked for |
| Refuse to join | The others still find a quorum, so nothing starts cold, and `status` has nothing to say |
| Promise, and keep the identity | The leader goes by its last report, which can be 100 ms old, and would count it until the next |
| **Promise the next group, under a new identity** | Chosen |

On real processes, one run each:

| Variant | C's `data` | C's note | Before | After |
|---|---|---|---|---|
| Plain | Old | Stays | The older value | 503, and `status` names W |
| Accepted loss | Empty | Stays | The older value | 503, and `status` names W |
| Either | Old | Old | Not run | The older value |

A note names a later group than a running one only if most slots have formed that beside it, or have gone back from it. So no plain restart or power cut comes this way.

## The fix that was left out
Commit 5f207cc1 deletes the gap's shorter roll call, and with it one field of format 7. With that rule switched on, both expected failures lose nothing. These no longer hold:

| Test | Its case |
|---|---|
| `a_region_is_lost_and_then_each_other_replica_restarts`, in the simulator | It waits for the lost region's members |
| `after_a_gap_the_members_that_ran_on_are_enough…`, in the registry's rules | The same |
| The workload `region-then-replica`, by reading | The same |

Only the tests of duty, roll calls, witnesses, shocks, sequences and cold starts were run with it. Planned stops would wait too. Witnesses, the standing excuse, or a minimum of twice the region's members lift the wait.

## A find on the way: a higher minimum
The roll of a cold start is skipped if the members that have not run on are at most half of the minimum. That rests on their being too few to have stored a write. But it goes by the minimum on the *present* disks.

1. Three members are copied with the replicas. Six more join, and the admins raise the minimum to 6.
2. The copies start, cut off from the six. Old disks can't name those, so nobody notices, and a write is acknowledged.
3. The three stop, the replicas start from their later disks, and the cut ends. The six have run on, and three are half of six.

Nothing is cloned or declared dead, and the three were members at every moment. So the guarantee's second case was false as worded. With a minimum of 3 throughout, the cluster waits for them.
By reading, one of the three and two members that have left since can do the same at the default minimum. I did not run that.

Step 3 looks to the six like a restart of the replicas beside three dead members, which needs no admin today.

| Option | Why not |
|---|---|
| Go by the lowest minimum that there ever was | That restart would need an admin in every cluster that has raised it. And members that have left are still enough |
| One member that has run on must be as old as the oldest that is off | The same, whenever the oldest is off |

It takes two rollbacks, of which the first is [beyond the guarantee](../../docs/trust-model.md#a-rollback-that-no-server-remembers) already. Its test is `known_issue_a_write_on_disks_from_before_a_higher_minimum…`.

My first scenes took any fork that the oracle saw for the loss. But a node that waits for the roll call may still apply the last block of its own history, so two sound runs failed. They now go by what clients get.

**Tests.** `sequences::tests` in the simulator, and `a_slot_whose_note_tells_of_a_later_group…` in `crates/consensus`.
