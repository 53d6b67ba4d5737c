# A joiner withheld its acks, and said that it stored blocks

**Found by** seed 102171 of the simulator's lasting faults.

**How it showed.** A member died during a rolling replacement. Writes stopped for 4 s, and two sound joiners were sent back. Only one at a time may then join, so the other waited for the first one's slow copy.

**Cause.** A joiner's copy had begun at a block that no majority had stored, so it rightly acknowledged nothing more. But it called itself idle only if it fell behind the stored height, and that waited for its ack.
So the registry counted a majority, and was in no hurry to drop the dead member.

**Fix.** A joiner that withholds an ack reports that it is idle. In that seed the dead member is now dropped after 1.5 s, and nobody is sent back. After a crowd is sent back, the window is as narrow as before.

**Cost.** Where no member can be dropped, such a joiner goes back to waiting after 0.6 s of stopped anchors, and not 4.

**Test.** `a_joiner_that_withholds_its_acks_keeps_no_dead_member_from_being_dropped` replays the seed.
