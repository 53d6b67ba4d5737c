# Survivors with every write stayed down for an empty block

**Found by** a model, as a tester of the core.

**How it showed.** Two members of five were restarting, or cut off for half a second, when the rest died. They had every write, and never served again. `node remove` waited too.

**Cause.** An idle sequencer anchors five empty blocks a second. The registry kept only the head's hash, and a term begins only at the head. Nothing could show the survivors that the head had their state.

**Fix.** At format 6, the anchor of a block without effects has its header, and the registry keeps that. Once nothing has been anchored for 2 s, it gives it to nodes that ask for carried blocks. A node whose peers have failed it for 2 s steps to that header, if its hash is known to be anchored and it has the node's own version and digest. If a block that the node has only stored has those, it applies that first: terms leap, so no other chain has that version. As after any jump, it forgets its receipts, since the blocks between may have some.

A registry on probation gives no header unless a member is being removed. Its disks may be old, and the members that stored its head may be those that would object.

**Not chosen.** Carrying empty blocks. The registry drops a carried block once a majority has stored it, and that majority is what dies.

**The simulator's oracle** learnt the chain from applied blocks, and so took a step for a gap. It now fills a gap from blocks that it saw sent, but only from those without effects.

**Cost.** Format 6, and about 100 bytes in each idle anchor. Such a wave stops writes for 2 to 5 s. A node that steps drops its recent blocks, so a peer that is behind compares states with it instead of replaying. Formats 4 and 5 keep the bug.

**Test.** `survivors_that_have_missed_only_empty_blocks_go_on` and `survivors_that_have_missed_a_write_wait` in `testing/sim/src/dropping.rs`. The mutations in `testing/mutations/progress.toml` name the tests of each guard.

**Afterwards.** A survivor that had missed a write [took minutes to copy it](a-survivor-asked-the-dead-first.md) from one that had stepped.
