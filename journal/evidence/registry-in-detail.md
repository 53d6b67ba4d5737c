# The registry's consensus: every rule

Moved here whole from the manual, as it stood shortly before 0.7.0. [The manual's page](../../docs/internals/registry.md) is the one that is kept up to date.

The registry is 1, 3 or 5 replicas of one state machine. `crates/consensus` keeps them in step, using the `raft` crate
for votes, log matching and commits. It does no I/O: messages, completed writes and the time go in, and events come out.

While only a minority of slots is rolled back or cloned at once, no committed command is lost and no quorum check returns a stale answer.
Clocks affect only progress. A registry of one slot has no such minority, so it must trust its disk.

| Term | Meaning |
|---|---|
| Slot | A numbered place in the registry. It outlives the processes that fill it |
| Identity | A random Raft id, for one process in one group. It is never stored |
| On duty | A slot is [on duty](#slots-on-duty) unless it has been silent for a while. Commits count only those slots, and a cold start needs only those |
| Cold start | Forming a new group from the replicas' disks, when no quorum of voters is running |
| Group | One run of Raft, from one cold start to the next. Its number is the upper half of every term, and the lower half starts at a random value |
| Rank | The (group, term, index) of a log's last entry |
| Quorum check | A linearizable read of the state's *summary*, like Raft's read index. The code calls it a *confirm* |
| Planned stop | A stop by SIGTERM or SIGINT, in which a replica first hands over its work |

The [architecture](architecture-in-detail.md#words) defines the key nodes' terms.

## What happens when

| Event | Result | Admin needed |
|---|---|---|
| The leader dies, its clock or disk stops, or its links keep breaking | The next best-placed voter leads | No |
| The leader makes a planned stop | It commits what it has, then hands over | No |
| A minority restarts, with any disk or none | Each learns the log, then takes over its slot's vote | No |
| All other disks were rolled back, and one returns with a later group's log | It answers nothing until key nodes store the present group's blocks without objection. That group's log then replaces its own | No |
| A slot is cloned | The clone has no vote while the voter answers | No |
| A majority restarts, or the power fails | Cold start, once every slot on duty answers | No |
| A majority of disks is empty | Status names the empty slots | To accept the loss |
| A majority is empty, or [behind its notes](storage-in-detail.md#volumes) | Status names the slots | If their volumes don't come back |

When losses overlap, their order decides. The slot that failed last must be the one to return, and `status` names it.

| First | Then | Admin needed |
|---|---|---|
| A minority is lost, such as a region | Once those are off duty, up to two others restart, or one of three | Not for the registry. The [roll call](rollbacks-in-detail.md#the-roll-call) may still wait for key nodes that are off |
| The same | More than that restart | `recover --dead` for the first, unless they return or there are [witnesses](../../docs/operate/witnesses.md) |
| The same | A replica makes a planned stop, however soon, and returns | No |
| The same | Others crash sooner than that, and leave no majority running | `recover --dead` for the first, unless they return |
| The same | Others are lost for good, and only the first return | `recover --dead` for the later ones, if no majority is left without the first |
| Everything loses power | A replica never returns | `recover --dead` |

Going off duty takes about 12 s, or 2 s if the replicas were killed, so that their links closed. It takes [longer](../../docs/reference/known-issues.md#without-a-test) if the others' links have just broken too. In place of `recover --dead`, you can start the awaited slot on any machine that has its key, with an empty `data/`.

In a rolling restart, wait for a replica's `/readyz` before stopping the next. Each probe makes a new quorum check, and succeeds if the replica then
has its slot's vote. So allow it a second.

## Commits
The leader sends new entries while it syncs them itself, and does not wait for earlier ones. An entry commits when a
majority of voters have it on disk; the leader need not be among them. No timer is on this path. Each replica has one
write outstanding, and whatever arrives meanwhile goes into the next.

The stored log is a snapshot, the entries after it, the slots on duty and the highest group [promised](#cold-start). It holds no votes or membership, and
its rank never falls, unless most slots were rolled back to before its group. After 1 MiB of entries, or a snapshot's worth if that is more, a new snapshot replaces it. Each replica waits for a random amount more, up to a snapshot's worth, so that they seldom write theirs at once. Memory
keeps up to 8,192 applied entries or 16 MiB for followers that lag; those further behind get a snapshot, in one message.

## Quorum checks
Any replica asks all the others at once. Each answers with its identity and term. A leader that has committed in its
term adds its newest summary and its voters. The summary is accepted when a majority of those voters, counted by
identity, report that term in this round. While a vote changes hands, both the old and the new voters must have a majority.

A round answers only the checks asked for before it began. Those asked for together share one, and rounds overlap.
While rounds take under 5 ms and come often, most ask only the last quorum. An unanswered round is repeated to everyone, after 5 ms for those and 50 ms for others.

Derives and logins need no leader. For them each voter adds a *stand*: its epoch, and the highest height and cluster time that its log could lead to. It takes none while an unapplied entry could change the view or the voters.
Every commit is in some log of any quorum, so a quorum's highest bounds them all. If the leader is 5 ms later than such a quorum, the replica tells the node that its view still stands. Reads, writes and leases wait for the leader.

If another replica's vote for [cluster time](../../docs/internals/time.md) leaps past the majority's, this replica may have missed a pause. For 2.4 s its rounds then need a majority without that one,
so that the votes which outvote it are new. A host that keeps moving its clock thus costs no more than one that stops its replica.

## Early commits
With replicas in several regions, followers apply a [carried block](architecture-in-detail.md#a-write), or the anchor of new writes, as soon as they can
tell that it is committed, which is before the leader can. Once the entry is on its own disk, the leader *offers* it, with the
configuration that counts. Followers repeat their acks to each other, and each applies what is both offered and stored
by a quorum in the leader's term. The leader offers nothing while the configuration changes.

A quorum check must not miss what a follower has already applied. So the leader's answer names what it has offered and not yet seen committed. The asking replica then answers from
its own state, once that has passed the offer, in that term or a later one. That takes no longer than the round itself, since
the same replicas' acks travel with their answers.

## The beacon
The *beacon* lets a new client find key nodes, and check them, without a connection to any. Anyone may ask a replica by UDP, and the signed answer is never longer than the query. It names some members, and with a stand says which of the nodes that the client
is dialling are members. The client believes what a quorum with the same voters all list.

The beacon's work does not grow with the fleet. A replica gives at most 5,000 answers a second, or a third of that while it can't vouch, and fewer while its own
thread is busy. Its kernel drops the other queries. Each answer also tells the client when it may ask again. Those turns are 2 ms apart, up to a minute ahead.

## Restarts
A restarted process has forgotten its votes, so it never uses its old identity. The leader adds it as a learner. Once it
has stored the log, and the slot's voter has been silent for 500 ms, it takes the vote through a joint configuration.
A slot moves to another machine in the same way.

## Demotion
A restarted replica needs a quorum to admit it. With two of five slots lost, restarting any of the other three would leave none.
So when only three of five voters are heard, the leader *demotes* the other two, and makes the three the only voters.

| The other two | Are demoted after |
|---|---|
| Either was killed, so that its links closed | 1 s |
| Are silent, as behind a partition or without power | 10 s |

Both waits are dropped whenever one of the three is unfit to [lead](#leaders), since it may go next: it is making a planned stop, its links
keep breaking, its clock is frozen, or its disk has stalled. Then even a brief partition demotes the two.

Two of the three then elect a leader. But a commit still needs three slots' disks, and a quorum check three slots' answers, because
two voters could both be clones that a cold start has left out. The third may be a learner, or after a [gap](#gaps) a process that has just
booted, if it has promised no later group.

Any other voter that no replica hears is demoted after the same waits, if a majority of slots is left and fit.

A demoted slot gets its vote back as soon as it has caught up. Until then it can't stand in for a voter: if
others are cut off just as the demoted return, the registry waits for them. No safe rule allows both, which is why a brief partition normally demotes nobody.

The wait has its own price. If one of the three crashes during it, the registry has no quorum, even once that replica is back, and the service stops within 8 s.
No commit is lost. It resumes when the other two return, or when the admins run [`recover --dead`](../../docs/operate/recovery.md) for both.

A group of three slots shrinks to one only for a planned stop while another slot is silent, or unfit to lead, as when its disk hangs. The last replica is then the only voter, and commits and checks
wait for a process of either other slot. Its beacon vouches for nobody meanwhile.
A replica that is stopping first waits until each other voter has answered it or fallen silent, so a process that has only just hung counts as lost. A disk that hangs shows only after a second, so among three slots a planned stop takes at least 1.25 s.

## Slots on duty
Once a slot is demoted and no replica hears it, the leader commits that it is *off duty*. It is on duty again as soon as it is heard. A majority of all slots is always on duty.

- A commit needs as many slots on duty as make a majority of all, and so does a quorum check. One of those is honest.
- The entry that changes the duty needs that many of both the old and the new. Until a replica knows that it is committed, both count.
- So the best log among the slots on duty either has every commit, or names other slots that must answer. A cold start needs no more.
- Should most slots go back, old disks must still form no group beside one that runs. So a cold start does without a slot only if every commit needs a process that has voted and run on since, or if there are witnesses. Otherwise it needs every slot.

A slot that returns can't stand in for one that is lost on duty: the others might be clones, whose twins have started cold with the lost one. [The journal](../slots-on-duty.md) has that argument.

## Gaps
While most slots have no process in a group, the admins may declare the rest dead, and go on without them. The group can't tell that from a restart. So if it needs a newcomer to go on, it has had a *gap*.
Nothing commits with that newcomer's help before a command that begins a new [branch](rollbacks-in-detail.md#branches), and no quorum check counts it before then. The key nodes are then asked, as after a cold start.

## Cold start
1. **Probe.** Replicas exchange reports every 100 ms. One that hears from every slot on duty, and finds no quorum of running
   voters among them, coordinates. Nobody is bound yet.
2. **Promise.** Each slot that answers leaves its group for good, stores a promise of a higher group number, and answers with its
   log. A member that still sees a quorum ignores the request, so one host can't break up a healthy group. The coordinator promises only after another has.
3. **Ask again.** After the last answer, each process says that it still holds its promise. Only those processes vote
   in the new group, which starts from the highest-ranked log. The coordinator leads its first term, without an election.

The slot with the best log coordinates first, and a log travels as only the entries that its receiver lacks. An attempt waits for a log
that is on its way for up to 10 minutes, unless its link breaks or another slot misses its sender too.

If the old group heals first, the attempt is dropped, and those who left rejoin under new identities. Each erases its promise once it votes again. An empty disk is
an answer, and counts as rolled back until that slot has stored a new commit.

When a cold start can't proceed by itself, `kedge recover` gives one replica an *authorization*, with the fields below. It expires after a minute, or once the group is healthy. While `recover` waits and its
order is not yet recorded, it renews the authorization.

| Field | Effect |
|---|---|
| `dead` | These slots count as empty if they are silent and on duty, and so use up the minority until they have stored a new commit. A majority must still answer |
| `accept_empty` | Start although a majority of slots has no log. Commits may be lost |
| `group_above` | Form a group with a higher number, even if the present one is healthy, or most logs are behind their notes. `recover` uses it |

`recover` sets `group_above` to the seconds since 2026 on the admin's clock, so the new group outranks the log of any
slot that did not answer.

## Leaders
The leader sends a heartbeat every 50 ms. It ranks the voters by the round trip to a majority plus half that to the
farthest voter, and hands over to one that is clearly better for 2 s. A [starved](../../docs/internals/slow-servers.md) voter's lag counts as distance, and a starved leader does not wait the 2 s. The same ranking orders its successors: the first
campaigns so that its pre-vote ends after about 300 ms of silence, or 20 ms after the leader's link breaks. Each waits 100 ms for every one before it
that still answers. A winner that has not heard from the sequencer's region either ends that term in its first commit. Failed
elections double the wait, up to 16 times its length. A leader that hears no quorum for 1 s stands down.

A replica whose links to a majority of the slots break within 2 s blames its own host. For the next 10 s it is passed over
as leader, and tells key nodes to send their checks to another replica.

One jump of a host's clock counts for at most 100 ms. A replica whose clock is frozen keeps time by its peers' pings,
votes as usual, and is passed over as leader.

