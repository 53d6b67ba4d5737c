# Two disaster seeds that stay open

The simulator found both at commit ecc33782, and both still fail at ae5fc594: `kedge-sim --rollbacks replay SEED`.
Neither is fixed. Time ran out before any change to the registry was tried, and neither was run on real processes.

## 612997: an accepted loss drops a write that a whole node has
| Second | What happens |
|---|---|
| 4.9 | Every server goes back to 3.6 s. The first branch ends at block 31, and a second begins |
| 13 to 26 | The replicas go back. A plain recovery keeps the second branch |
| 31 | The registry keeps its state. One node gets its disk with the first branch's block 31. Two get theirs from 13.6 s, on the second branch, where one reports block 76 |
| 61 | `recover --accept-loss` offers to go on from the first branch's block 31, and to lose every write after version 7. The admins agree |
| 67 | Write 79 is missing. Nobody was asked for `--keep` |

The likely cause, from reading alone: `Evidence::new` files blocks from before the last recovery under `earlier`. They never count as lost, so `require_no_rival` sees no rival in the nodes that have them. Why the shorter chain won is not known.

`known_issue_an_accepted_loss_drops_writes_that_whole_nodes_have` shows it. Two other scripts passed, so they don't show it. In one, all three nodes went back to the first branch's end. In the other, one did, and two went back to before the parting.

## 612168: a recovery does not end
An accepted loss and a removal leave one member of six. Its disk is emptied while the others join again. Later the replicas' disks are emptied too, and that member is off.
Four nodes answer with whole states, at blocks 24 and 25, but the adopted view has only the one member. `require_survivor` wants a member that answers, so `recover --accept-loss` waits, and says to bring one back.
The simulator's admin does not start it. Whether that would end the wait was not tried.

A script passed in which two of three nodes were given up, and came back while the third was off.

Both were [fixed in 0.7.0](../keep-every-whole-state.md).
