# `registry replace` counted a replica whose disk hung

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** Of three replicas, one's disk hung, or its link to a second was cut, and `status` said so. Replacing a sound one exited with 0, shut it out, and took the quorum.

**Cause.** The check that a slot can be spared went by the others' roles alone.

**Fix.** It leaves out those whose disks hang, and needs one of the rest to have links with a majority.

**The first fix held only from format 4,** as another model tester found: before that, replicas have no word for a hung disk. They do say whether they are fit to lead, so there one that is not counts as hung.

**What is left.** A hang shows only after up to 3 s.

**Cost.** Before format 4, the order is also refused beside a replica whose clock is frozen, or for 10 s after its links have broken.

**Test.** `no_slot_is_replaced_beside_one_whose_disk_hangs` in `registry/tests/rules/confirms.rs`. The cut link has only the tester's script.

**Counting an unfit replica as hung, below format 4, let its own replacement pass unchecked,** as a model tester showed: it still voted, beside a dead one. Only a slot that does not vote
is now replaced without the check. `a_voter_that_is_only_unfit_to_lead_is_not_replaced_beside_a_dead_one` shows it.
