# A joiner with one unreadable file never asked again

**Found by** a model tester of the core.

**How it showed.** One member of three was dead. A node that had left came back to replace it, with an old segment that gave EIO. It was sent back once, and then stayed out for good. With all members up it healed in 5 s.

**Cause.** An earlier fix, for [joiners with bad disks](joiners-cost-the-majority.md), let a joiner that was sent back ask again only once its store had opened. But a store opens without an unreadable file only once the node has seen a majority store new blocks, and a node without a slot sees none.

**Fix.** A joiner whose store fails to open asks again after 5 s, and then after twice as long each time, up to 160 s. One confirm is enough to show it that the others go on.

The tester also saw, by reading, that a joiner stayed out for good if the disks' keys changed before its store had begun to open. It waited for the store, the store for the keys, and those come only with a slot. It now waits only for an open that has begun.

**Cost.** Before format 4, where anchors need its ack, each try of a node whose store never opens stops writes for under a second.

**Test.** `a_joiner_whose_store_does_not_open…` and `a_joiner_that_lacks_the_keys…` in `node/tests/rules/joiners.rs`.
