# Without hard links, a returning node filled its own disk

**Found by** a model, as a tester of the disks.

**How it showed.** A node whose volume was 53% full had to copy the state. It filled the disk, and stayed down, also after a restart.

**Cause.** It first sets its old state aside, which without links copies every file. Each sync waited for that, and the rule that gives the old state up for room waited for the sync.

**Fix.** That rule now also calls off a `copy-` folder that the disk has refused, and removes what there is of it. As before, a peer must be answering the copy.

**Cost.** The disk is full for a moment first. What a recovery sets aside is never given up, so that still needs the room.

**Test.** `a_state_that_has_no_room_aside_is_given_up_only_for_a_copy_that_a_peer_answers` in `crates/node/tests/rules/aside.rs`.
