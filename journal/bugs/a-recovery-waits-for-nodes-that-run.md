# A recovery says to start nodes that already run (open)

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

**Not fixed.** It was found too late for a second reader. The message should say "start" only of nodes that are silent. The simulated admin should accept the loss when all that it names run on harmed disks, with the invariants still allowing none.
Seed 582 itself has not been run on with `--accept-loss`.

**Test.** The simulator's `known_issue_a_recovery_waits_for_running_nodes_that_show_no_view` runs the four rows. It pins the wait and not the words, so a fix of the advice must replace it with a test of the words.
