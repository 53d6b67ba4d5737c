# A node that alone remembered its restoration was not heard

**Found by** the simulator, and kept as a known issue. A model, as a tester, showed it on real processes.

**How it showed.** A node was revoked and restored, and took a write. All else went back to between the two orders. Older values were served, and `status` advised stopping the only witness.

**Cause.** A revoked node has no say, and the state that went back decided who is revoked.

**Fix.** A node that is told of its revocation shows its saved view. If the registry signed that, and in it the present admins or their heirs later undid every revocation that bars the node, its issuer or its release, that is an objection.
The registry takes the mark from the view, and nothing from the node's own word. A plain recovery then waits until the admins undo the revocation or accept a loss. The view travels as a `Fenced` that names no recovery, so this holds before any raise.

**The trade.** Former replicas have the first root, which signs views. With a broken, revoked node, one can forge a restoration, and the registry sees what it would see after a true rollback. It now refuses in both, and still gives that node nothing.
It takes no such view of its own branch, before its first cold start, or after a founding, since there it can't have forgotten one that matters. So the forger stops the cluster once for each cold start.
Two tests of such forgeries had a plain recovery end. They now see it wait, give `--accept-loss`, and check the same as before.

| Other option | Why not |
|---|---|
| Wait for every member, revoked ones too | [Tried](../two-roll-calls.md). With four nodes the revoked slot is gone, and the case stays wrong |
| Let any revoked objector hold a recovery up | I built that first. A node whose *revocation* the registry had forgotten then held up 10 of 2,000 ordinary seeds |
| Hear it only on probation | That ends within a second, and the witness may boot later |
| Keep the admins' signatures of each restoration in the view | Nobody could forge that. It needs a new format, and would not cover earlier restorations |

A model, as a tester, found that the fix let a node that was revoked a second time hold up a plain recovery: it had appealed before the adoption. An appeal no longer counts once the kept history has been through its view.

**What stays.** A restored node that has lost its view can't be told from a revoked one.

**Cost.** That stop. A revoked node whose view has such a restoration sends the view at each denial.

**Tests.** `a_node_that_alone_remembers_its_restoration_stops_the_cluster` in the simulator's scripts, and the registry's `hearing.rs`.
