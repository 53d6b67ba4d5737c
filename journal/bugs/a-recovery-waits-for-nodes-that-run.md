# A recovery said to start nodes that already ran

**Symptom.** Ordinary seed 582 fails on bea8a032: "after 40s, the admin still waits to recover". No invariant about losses or answers fails up to then.

**The trace.** There are six key nodes in two regions. An issuer certified four of them, and the minimum is three.

| Second | Event |
|---|---|
| 0.9 | Node 6's disk is corrupted while it runs |
| 1.9, 2.8 | Node 3's disk is spliced, and then rolled back, while it runs |
| 3.9 | All six lose power, and the registry goes back to `init`'s copy |
| 9.2 | The admins order a plain `recover` |
| 10.2 to 10.6 | All six start, and answer the recovery. Nodes 3 and 6 show no view |

From then on the answer is: "4 of 6 members have shown their view, but 2 other nodes could have gone on without them, such as 3e0e9cb2, 2a5ac1f1: start the others, or run `kedge recover --accept-loss`". Those are nodes 3 and 6.

**Cause.** It has three parts.

- The wait is [meant](a-recovery-from-a-majority-that-was-removed.md). The issuer could have shrunk the cluster to three, of which those two are a majority. Without their views, nothing says that it did not.
- The advice is the product's fault. `require_members` says "start the others" although both run and have answered. Its next check, for a majority, tells the two cases apart, and says "bring back the others' disks".
- The seed fails because the harness expects a plain recovery to end whenever the unharmed members outnumber the harmed. Its admin has no step for this answer.

It is inferred that the faults took each node's file `view`, since the trace does not name files. A running node checks that file every 5 s and puts it back, and the power went before that.

**A script** bears this out. It overwrites only that file in a cluster of six in three regions, cuts the power, and restores the registry from `init`'s copy.

| Views damaged | Then | Result |
|---|---|---|
| One | `recover` | It serves, and every value is read |
| Two, in two regions | `recover` | The seed's violation |
| The same two | 6 s pass before the power goes, then `recover` | It serves, and every value is read |
| The same two | `recover --accept-loss` | It serves, and every value is read |

**Wrong guess.** The first script damaged two nodes of one region, and passed. That is probably because with three regions a block must be stored in two, so those could not have gone on alone.

Seed 3504 on 704daf46 is the same, with two corrupted disks among seven. In seed 22336 two nodes had their views and no data.

**Can the wait go?** Both nodes have whole states, so the recovery could adopt the others' view, give the two their keys, and count them once they show their blocks. That would keep every write, but not every order.
Take a second run, in which the issuer removes three of the others in the last anchor, and a revocation is then saved by these two and says "Done". If they store no further block, and the third member has saved nothing more, every disk is as in the seed once their views are gone.
An order that said "Done" may be undone only by an accepted loss, so no rule that reads these disks can go on unasked. A second copy of the view would only move the case to two damaged files.

**Fix.** The recovery says "start" only of nodes that have not answered, and names only those. If all have, it says: "those run, and have none to show: bring back their disks, or run `kedge recover --accept-loss`".

The simulated admin takes that step after 10 s, but only if the hosts have harmed each node that is named, its disk still lacks what the recovery asks for, and those are more than half of the minimum. `seeds` names each such run, and the invariants still allow no loss.

**Tests.** The registry's `a_recovery_says_to_start_only_the_nodes_that_do_not_answer` has the words. The simulator's `a_recovery_asks_for_a_loss_only_if_the_nodes_without_a_view_could_have_gone_on_alone` runs the script.
