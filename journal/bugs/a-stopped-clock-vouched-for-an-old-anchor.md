# A peer with a stopped clock vouched for an old anchor

**Found by** seed 106326 of the simulator's lasting faults.

**How it showed.** A node with a true clock served 9.2 s after a majority had last stored a block. P4 allows 8.

**Cause.** A proof of a majority has two halves: news of an anchor, and word from the tree. A peer got them 3.6 s apart, and then told of a new proof in a pong. It should tell of none that is over 1.5 s old, but its clock stood still.

**Fix.** A node takes only a peer's second new proof, and dates it before the first. Each proof uses up both halves, so those of the second came after that time, whatever the peer's clock says. No message changes.

**Cost.** A node that can't store blocks gets its first proof one ping later, which is 160 to 300 ms.

**Tests.** `a_peer_whose_clock_stands_still_prolongs_no_proof_of_a_majority` replays the seed. `a_pong_that_comes_late_does_not_pass_an_old_anchor_off_as_new` has one more pong, which must not count.
