# Checks without the leader

## The problem
A plain derive waits for a quorum check, and a check needed the registry's leader. So when the leader died, hung or limped, plain clients were late in every region, although every key node and a quorum were well.
In two full-size runs such clients had 83 and 93% of all late requests. `regions/plain-leader.toml` shows it on one machine: 275 of 43,309 were late with 0.6.0.

## What a derive needs
It needs no head. It needs to know that no change of the view was committed before it arrived, and that its caller's certificate has not ended. [The beacon](the-beacon.md) already shows the first for the members.

The design makes each voter name *upper bounds* on what its log can lead to: the epoch, the height and cluster time. Every commit is in some log of any quorum, so the highest bound covers it. A voter whose unapplied log could change the view takes no stand.
So the epoch is exact, and a revocation bites as it did: at once, by no clock.

| Choice | Why |
|---|---|
| Stands ride on the leader's round, and count only once it is 5 ms later | While all is well no message is added, and no answer changes |
| A stand changes nothing that the node knows | Its 8 s, its budget of keys and its clients' allowances are renewed only by the leader's answer. So every limit for a frozen node stays as it is, and so does the check for rollbacks |
| Only the node's own epoch stands | A new view comes with checks that need a true head. A node that has missed a change waits for the leader, as before |
| The time is a bound too, by the replicas' votes | Without a leader cluster time stands still. A caller who could be refused at either end of the span waits for the leader |
| The height is a bound | A stamped connection takes its lease from this check, and then encrypts by it. A lower height could miss a disabled key for as long as hosts prevent an election |
| Logins use it | They too need only the view and the time |

The beacon's *routine* commands were not enough. An anchor can complete a removal or a promotion, and `EndTokens` changes the view. Debug builds, and so the simulator, assert at each command that it stayed within its foreseen bound.

## Leases can't have it
A lease's height has two uses. A write's id takes it for a block that is already anchored, below which no repeat is looked for. An encryption takes it for the highest. Only a leader knows a height that is both.
A lower bound would keep a disabled key in use, and an upper one could apply a write twice. The two are equal only while no anchor is in flight, which under load is never.

A lease with two heights would do, but only for clients of format 7, with a second signature in each round. It was not built: a running client's lease outlasts an election, and a new one has the beacon, which is that weaker lease.

## The model
`stand` adds the check to the whole registry model: swaps, elections, clones, cold starts and slots off duty. `shrunk` has demoted slots. The three numbers only rise along a log, so the model asks whether a quorum's logs can all lack a commit.
Four rules each have a counterexample. The votes for the time are not modelled; a rule test holds them, with a log that stands still.

Two rules that I expected to be needed had none at these sizes: both halves of a joint configuration, and taking no stand before an unapplied change of voters. Neighbouring configurations' quorums meet anyway. The code keeps both, since it shares the beacon's stand.

## The node's search
A node that gets no answer tries the next replica, and soon one abroad. That is right for a read, whose replica may just have lost the leader. For a derive from the west it meant 140 ms to Europe, and 140 more from there.

| Option | |
|---|---|
| A stand counts as an answer | Not built. A replica that hears all but the leader would hold up reads |
| Also send the question to the nearest replica that has lately stood | The slowest derive in Europe took 245 ms in the simulator. Its first stand takes 150 ms, and the node had left after 105 |
| **Or else to the nearest that it has just given up on** | Kept |
