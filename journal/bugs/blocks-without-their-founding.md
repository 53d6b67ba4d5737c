# A node had an era's blocks, and nothing to say which founding began it

**Symptom.** Disaster seed 14312 on 704daf46: "a node that was given up stops the cluster". Nothing was lost.

**The trace.**

| Second | Event |
|---|---|
| 48 | A founding begins era 82, without node 8 |
| 52 | The registry starts cold. No majority stores a block again, so its probation never ends |
| 81 | Node 8 joins, and applies era 82's blocks. Its saved view is no newer than era 1, since a node saves none on probation |
| 102 | From much older disks, and with other admins, a second founding goes on without node 8. Eras go round with the clock, so it is era 82 too |
| 103 | Node 8 returns, and objects |

**Cause.** A node is a stranger if the founding that did without it is later than its own. It read its own from its view. Where the view was missing, or older than the blocks, it compared eras, and 82 is not below 82.
That was a known issue for a lost file `view`. This seed shows that no file need be lost.

| Option | Verdict |
|---|---|
| Widen the oracle's excuse | A design can do better, so no |
| Save the view on probation | A view of old disks would replace the one that `recover` needs |
| Date the founding by the blocks' versions, which rise with the admin's clock | Versions also leap by chance, and a founding's number may be above the clock. A wrong guess would silence a node that must object |
| Put the founding in each block, or in a file of its own | It would cover every case, but changes the format |
| Renew the file `keys` in each new era | Chosen |

That file already has its view's era and founding, and is synced before any block, on probation too. It used to change only with the keys. A renewed one is what a node that joined at that moment would have written, so the registry meets no new kind of note.

Two conditions keep a wrong date out:

- The note is renewed only after the node's store has passed the check against the view. Before that, the blocks may be another founding's.
- It dates only blocks of its own era. A note from 0.4.0 may be of any earlier one.

A recovery dates a node's blocks the same way, so a node shows its note whenever that is of a later era than its view.

**Wrong guess.** The first version also waited until the store had no file that it could not read. That list lasts as long as the process, so one such file brought the bug back. The node's saved view dates its blocks without that condition too, so it went.

**Cost.** One more small file is synced at each node after a recovery, before its first block.

**What remains.** A node that has lost both `view` and `keys` still compares eras. The oracle's excuse now needs both to be lost.

**Tests,** in the simulator's scripts: `a_stranger_that_has_lost_its_view_stops_nothing`, and `nor_does_one_whose_blocks_are_of_a_later_era_than_its_view`. `a_node_of_the_later_founding_objects_even_without_its_view` is the mirrored accident, which held before too.
