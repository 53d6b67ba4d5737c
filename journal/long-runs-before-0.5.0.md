# Long runs before 0.5.0

Three long runs of the simulator each found new failures. Every mend of the protocol deals the seeds anew, so one run's mends are checked by scripts, and the next run is a new sample.

| Run | Seeds | Cause | Whose |
|---|---|---|---|
| 20,000 disasters, 704daf46 | 19716 | [A restored node had no say](bugs/a-restored-node-had-no-say.md): a loss | Kedge's |
| | 18950 | [A recovery left a disk shut](bugs/a-recovery-left-a-disk-shut.md): a loss | Kedge's |
| | 14312 | [Blocks without their founding](bugs/blocks-without-their-founding.md) | Kedge's |
| | 13561 | [A new boot was taken for silent](bugs/a-new-boot-was-taken-for-silent.md) | Kedge's |
| | 12592 | [Only leavers were left](bugs/only-leavers-were-left.md) | Kedge's advice |
| 100,000 ordinary, 704daf46 | 582, 3504, 22336, 52416 | [A recovery waits for nodes that run](bugs/a-recovery-waits-for-nodes-that-run.md) | Kedge's advice |
| | 12137, 72845 | [A loan outlasted a pause](bugs/a-loan-outlasted-a-pause.md) | Kedge's |
| | 28553 | [A leap beside an outvoted clock](bugs/a-leap-beside-an-outvoted-clock.md) | Kedge's |
| | 31145 | [A revoked member filled the window](bugs/a-revoked-member-filled-the-window.md) | Kedge's |
| 20,000 disasters, bd814e2e | 1285, 2019 | [An accepted loss was missed](bugs/the-oracle-missed-an-accepted-loss.md) | The oracle's |
| | 5322 | [A restoration was misdated](bugs/oracle-forgot-a-restoration.md) | The oracle's |
| | 18150 | The heirs did not sign when `status` named them | The simulated admins' |

I had expected the oracle to be at fault in the two losses, as it had been in half of the earlier failures. It was right both times.

## The mends had bugs
Three second readers, models that ran nothing, read the day's commits. In the mends of recoveries they found seven gaps that were then closed. One let a revoked node undo its own revocation, and two left a revoked release with the live disk key.
The last was in the mend of the one before: a second adoption in the same recovery did not count the keys that the first had given out. `nor_one_that_an_earlier_adoption…` failed until it did. No seed had found any of the seven.

## Not settled
- A reader's case, not reproduced: one history restores a node, and after a rollback another revokes it at an earlier cluster time. If the registry then returns to the first, the node has a say in the recovery.
- The oracle still excuses a process that was told that it is revoked. Its excuse for 1285 does not match the founding to the order.
- Seeds 1285, 2019 and 18150 have no scripted test.
- `go_back_to_a_revocation` now lets the old disks serve first, so it has two histories and needs `--accept-loss`. No script has its first form any more, in which all start at once and a plain `recover` hears the node.
