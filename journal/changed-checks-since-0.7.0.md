# The checks that changed since 0.7.0

Two models that wrote none of the changes read those to tests, oracles and promises, through d433dfd6. They ran nothing. The second had eleven weakened checks restored before it ended. Two more were restored as it advised, and nobody has read those.

## The 18 that an audit found weaker in 0.7.0
| # | Check | Now | What is left, and why |
|---|---|---|---|
| 1 | A scene cut blocks from the oracle | Restored at format 8. It first asserts that no client saw them | |
| 2 | Nine rules had no test | Each has one, and `check` fails on a rule that is "owed" one | Three mutations survive, each with its reason |
| 3 | The fork check goes by chance | Tested at 1,024, and the manual has the odds | Naming the branch in a term's end ends the chance. That is a change of the product, for the roll call's model |
| 4 | Simulated admins accepted any removal's loss | They do so only where the manual's rule demands it, and anything else fails the run. It is counted | No cap, since each is now checked. A former minimum is taken from the refusal's words |
| 5 | Every simulated heir gets a receipt | The raise is an expected failure | Without that help the seeds would meet a known issue. It goes with that fix |
| 6 | Expected failures matched any violation of P2 | The clones' match the fork, while the registry serves. The dead replicas' pass | The oracle counts only whole disks. It needs a way to ask a damaged store which blocks verify |
| 7 | Revoked nodes may answer each other, in one scene | An expected failure shows it | The excuse goes with the bug |
| 8 | A revoked node is heard again | `one_accepted_loss_ends_that_for_good` | |
| 9 | A list's token was held to no plan | Restored | See the next table |
| 10 | Consensus's seeds | Each runs as a new cluster | |
| 11 | The oracle guesses at unseen drops | Not restored | Seed 9200389 is the oracle's error, by reading. It should go by the committed drop, and that needs a script, since the seed is dealt anew. It was not relaxed |
| 12 | A second region's 2 s | Eleven orders of twelve keep it | The other is traced, and an expected failure |
| 13 | Two dead members of five | An expected failure | No safe rule was found |
| 14 | A held cluster goes back only to 0.6.0 | Not restored | It takes three more old builds, and CI has no room. The audit ran 0.4.0 and 0.5.0 by hand, on 0.7.0 |
| 15 | Scenes search for their set-up | Not restored | The simulated disk can't yet damage a named block |
| 16 | Bounds that were set to fit | Handshakes have a strict expected failure | The product misses 14 late requests, and the lapse is a known issue. Both wait for work on speed |
| 17 | Tests that went or don't run | The login's race is back. A release now runs the ignored tests | A plan that never ends has no test: a policy now waits for its plan by design |
| 18 | Four audit records in any order | Ordered by time | |

The simulator still leaves out the audit trail's anchor. Seed 9100078 was the oracle's error, and its mend excuses nothing else.

## Weaker since then
| Change | What it could hide | State |
|---|---|---|
| The guarantee named one known issue that breaks it, of two | A false promise | Mended |
| The roll call now also holds up the scenes of a recovery after an ousting | The loss of the rule for those who could have gone on | Restored: each asserts its advice |
| The test of an unstored seed lost a permit from before the rotation, and `Encrypt` | An early request that uses such a seed | Restored |
| Three tests write once more after the write that they lose | A recovery that loses just the last write unasked | Restored: `the_last_write_alone_is_kept_or_its_loss_is_shown` |
| The simulated admins keep to the side that they chose | A return to a defeated side | Rightly changed. **Owed:** a script |
| The scenes of a missed recovery no longer empty the replicas | That return, with witnesses | **Owed:** the old letters, with witnesses |
| The oracle's `unseen` names a write without its version | A repeat of it that is acknowledged after a founding | Restored |
| The lasting seeds 106326 and 102171 are dealt anew | Their bugs, which only rule tests now hold | **Owed:** scripts |
| Two mended cases were deleted for narrower tests: a second restore, and a refused put | The command's wiring, and the outcome | Restored |
| The case of the genesis's disks passed if its write failed for any reason | A missed window | Restored: the refusal must name another master secret |
| A near write may wait 1.5 s for a far one, where it was 0.6 | A longer wait | The fix's price. The sum is asserted |
| The witnesses' mutation of a log that is behind has another edit | Its old edit now survives `a_recovery_takes_no_epoch_of_its_own…` | **Owed:** a test that catches it, or proof that it changes nothing |
| The test of a slow open allows 50 ms more if the leader is far from the sequencer. It failed by one step of its clock, in a seed with that placement | A slower restart | Its limit had left out that trip. On a second reader's advice it runs twelve seeds, not three, and bounds their mean. It still failed without its fix before that last change |
| Some mended cases are too heavy for a quick test | Their return | They run on request, and must pass |
| The independent check upgrades from 0.7.0, not 0.6.0 | Faults beside 0.6.0 | A step of each release |
