# A recovery asked leave to drop writes that were never anchored

**Symptom.** In seed 45186 of the disasters, on 97bbead8, every node ran with its own disk. The recovery said to "bring back any member that is silent", or to accept a loss.

**Cause.** The registry lost its last anchor in a restart. Five of seven nodes had not heard of that anchor, and stored a new term's blocks with writes. The other two objected before any of those was anchored.
The recovery rightly kept the older term. It doubted any later term with writes, since a majority had stored them.

**Options.**

| The later term counts as never anchored if | It is wrong if |
|---|---|
| The registry saw its branch end on probation | The registry went back into that probation just before `recover` |
| Every node with a slot shows that it marked none of its blocks | The node that answered the write went back too, before the others had marked it |
| **Both** | Both happened. Then no server remembers the anchor, which is a stated limit |

With both, an emptied registry still asks in this case. That takes a second fault, and the flag then loses nothing.

**Test.** `writes_of_a_branch_on_probation_go_unasked_only_if_every_node_shows_that_it_marked_none`. It is a test of the registry's rules, since the simulator would have to hit a race of milliseconds.
