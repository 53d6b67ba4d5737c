# Dropping silent members

**The problem.** When 140 of 200 nodes were killed, the other 60 stopped until the admins signed a removal, and refused derives from 7.8 s on. Losses also added up: [a scale-in](bugs/a-scale-in-beside-dead-nodes.md) took a cluster down, and dead nodes filled their issuer's cap.
[An earlier entry](bugs/most-nodes-killed-outright.md) shows that no rule can tell the dead from the cut off. That stands. So the admins now decide ahead of time how far silence may shrink the cluster.

## The design
A removal already ended only in an anchor for which a majority of the rest hold all the data. A drop is such a removal, so a wrong guess loses no write. The leader only marks slots as silent or heard. The log works out after every command which marked slots can be spared, so the floor and the regions hold whatever else changes meanwhile.

| Question | Options | Choice |
|---|---|---|
| Where is the mark? | In the registry's state, or in the view | The view. A recovery adopts a view, and would take a bare `leaving` for an admin's removal, with its consent to lose values. The sequencer also needs it, to keep dead relays out of its tree |
| What becomes of the process? | A prototype dismissed it, so a paused node never served again | It may register again, as a joiner. The registry remembers it, so that it returns after `admin set`, and does not unseat a later boot |
| Two regions | Record the regions in the policy, or keep a third region's last slot | Keep the slot. The rule for quorums stays as it is, and it costs one dead member |
| The cap | Count only live nodes, or leave out only those silent ones that can't be spared | The second. With the first, an issuer could pause nodes, add others and wake the first without end. With neither, a floor equal to the cap is a deadlock |
| The floor | A flag beside `min_nodes`, or its own number | Its own. A restore sets `min_nodes` anew, usually to 3, and would have lowered a floor of 60 unasked |
| How soon? | The prototype waited 4 s, and writes resumed after 4.8 s | 0.6 s if the node's links closed, and otherwise 2.2 s, while the majority is lost. 5 s when it is one loss away. Otherwise 60 s, so that a restart keeps its slot |

The quick waits apply only once the survivors have been heard for 2.2 s. Otherwise the first nodes back from an outage of all would drop the rest, and send them through the join window.

## What a dropped node's disk means
A dropped node may never hear of its drop. Its disk then shows a view in which it and the other dropped nodes are a majority.

- **In a recovery,** a majority of the adopted view's members no longer meets every write's majority. `recover` would have gone on from the dropped nodes, and lost writes without a word. It now needs `--accept-loss` while the unheard nodes could be a quorum of the floor.
- **At a cold start,** a registry on old disks, with a few nodes as old, would drop just those that remember better. So nobody is dropped on probation, and a pending drop is called off. The price is that admins are still needed if most nodes never return from a power cut.
- **One case remains.** If the whole registry goes back to before the drop, notes included, and only the dropped nodes run, they serve old values until one of the others is heard. Asking the recovery's quorum of each cold start would close it. But with a floor of 3, two dead nodes would then keep any cluster down after a power cut. That is a common fault, and the rollback is outside the trust model, so it is a stated limit.

## Wrong guesses
- I thought that counting unheard joiners made the recovery's rule sound. The model broke it in 11 steps: a returning node is promoted on an ack that a member made before it had a slot, that member is dropped next, and its view does not name the node that went on. Now only a block made after a joiner's admission promotes it.
- The rule first took any node without data for unheard. Seed 1293 of 1,600 waited for ever with all five members present, because two joiners had empty disks. A joiner now counts as heard once it answers.
- Of 300 runs of rollbacks with the order, 12 failed as "admins out of office add a node". Those that I traced were a dropped member returning after `admin set`, as intended. The oracle now allows that, in the history that dropped it, and all 12 pass.
- I expected the time to go into mending the relay tree. With marked slots kept out of it, writes resume 0.3 s after the marks in most simulated runs.

## What it left: the clients
On real processes writes met their targets ([the figures](evidence/mechanisms-from-the-guides.md#membership-how-long-it-takes)), and no promise broke. But 4 to 7% of the library's derives got no answer in 2 s, and some were late until the nodes came back, 10 s on. The simulator had shown only that every survivor derives.

By the code, the cause is in the library; I did not trace a client. A quiet client has three sessions, and a third of the clients lose all three. A dead node's session looks like a stalled one's, so the client dials slowly, from a roster that is 70% dead. The next roster would come only through a node.
The beacon knows at once, but is asked only after the lease has lapsed. The plan is to ask one replica about the client's own nodes after 0.9 s and 2.5 s without any answer, and to follow its directions only if they are no longer members. A stall would then cost two datagrams a client, and no handshake. It was built later.

Derives were also late for 5 to 8 s after the nodes returned. The lab put most of that down to its own load generator's lag.

## The roll call
That plan had been tested only against a fake registry that drops every node at once. On real processes, with 35 of 50 nodes killed, the last late derive came after 2.8 s.
But with them paused, about 3% of the derives got no answer until the nodes woke. The leader had marked the nodes in batches, from 1.8 to 2.8 s, and the second query came at 2.5.
A client that then heard that its nodes were members, or was sent to another paused one, never asked again.

It now asks a third time, at 4.7 s, which its credit already allowed. Moving the second query instead would delay every other client. A stall costs one more datagram a client.

| 35 of 50 paused for 12 s | Two queries | Three |
|---|---|---|
| The last late derive of the pause, s | 12.1, 12.1, 12.0 | 4.6, 3.6 |
| Derives without an answer, of 86,294 | 1,122, 1,282, 1,233 | 676, 582 |

With later changes to the library's pacing as well, it came after 3.0 s. The test is `a_client_whose_nodes_were_the_last_of_a_wave_finds_a_survivor_too`.
