# Three recoveries with poor advice

**Found by** four of about 6,000 disasters on 43789dbb. None lost a write or gave an older answer.

## `status` never said that the data was lost: 1200049 and 1205719
Every key node went back to before an accepted loss. Some were then strangers, and the rest lacked the head. `status` said to keep the strangers' disks, and advised no recovery, for good.

**Cause.** It says that the data is lost on the word of every running member, and took a stranger for one that might yet have it. That had been hidden: it used to advise emptying the stranger, which then said so itself. [The mend of that advice](status-advised-moving-the-last-disk.md) uncovered it.

**Fix.** Strangers have no say in that. Their disks are still kept, and the recovery can go back to them.
The script then showed a second way, which no seed had: a lone node beside strangers gets no answer from any peer, and so only ever says that it is catching up. That counts as lacking the data too.
Letting a node say "data missing" whenever no peer answers would be simpler, but then `status` would speak of a loss whenever a node that is behind starts first.

**Test.** `status_says_that_the_data_is_lost_although_members_are_back_as_strangers`.

## A lapsed `--keep` held up a recovery that needed none: 1205629
The one replica went back to the middle of a recovery with `--keep`, which had ended long before. Every node was sound and on one history. `status` asked for `--accept-loss --keep` again.

**Cause.** A lapsed `--keep` stopped every recovery, since a plain one could keep another history and the command would say "Done".

**Fix.** It stops one only if the named node is not on the last branch of the view that a plain recovery chooses.
I first wanted to prove that the order's recovery had ended. But a later era also shows when the order is new and only the registry is old, and a founding's number rests on an admin's clock.

**Test.** `a_lapsed_order_to_keep_a_node_ends_plainly_if_that_keeps_its_history_too`.

## An accepted loss is asked for twice: 1202319, open
A loss was accepted with two of seven nodes, so no block was stored. The replicas were emptied, and all nodes came back. One had run on, and showed the founding's view from memory.
A recovery that would undo a founding asks for the flag, since that founding's strangers have no say. Here there were none.

Asking only if there are strangers is not enough, since objections and leavers are judged by the same view. The admins had agreed to this very loss, and the second recovery shows any loss before it goes on. So the rule stays, and this is a known issue.
