# `--keep` was offered only a node that settled nothing

**Symptom.** In seed 2098 of the disasters, `status` offered one node to keep. With that node named, it asked for a name again, and offered the same.

**Cause.** That node's disk was from before two histories parted, so both had all of its state, and neither had all of the other's. Naming a node further on settles that, but all of those were damaged.

**Fix.** If every node has shown its disk, and none on another branch is whole, the recovery keeps the last view of the named node's own branch. That is the side which `status` had described.
Doing so for any named node would be simpler. But a recovery would then settle before the disks are read, and might adopt two views in turn, as [once before](keeping-a-stranger-never-ended.md).

**Test.** `a_node_from_before_the_parting_can_be_kept_if_no_other_is_whole`.
