# A dead process's late vote took the place of its successor's

**Found by** the simulator's long run, in seed 98630.

**How it showed.** A replica was restarted, and cuts held up the others' messages to the leader. A read was then judged by a time 2.5 s old, with no doubt shown.

**Cause.** A replica counts one vote for each slot. Where it had heard two processes of a slot within 2 s, it took the one with the higher id. That was the dead one, whose last votes had just come.

**Fix.** Delay only makes a vote earlier, so the slot's latest vote counts. Taking the one that was heard last, as [a recovery does](dead-processes-kept-a-wrong-time.md), would not do: a late vote is heard last.

**Cost.** A dead process whose clock was ahead speaks for its slot for up to 2 s, as it did in half of all cases.

**Test.** `time::late_votes_of_a_dead_process_do_not_take_the_place_of_its_successors`. With this change alone on f602a0b4, the seed passes. Votes that are late had [two more faults](late-votes-held-time-back.md).
