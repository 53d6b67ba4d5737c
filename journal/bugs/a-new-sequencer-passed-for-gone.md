# A new leader took its own new sequencer for gone

**Seen.** In the simulator, when the leader's region was lost, about one run in 100 ended two terms, or took over a second to write again. The test has 12 seeds, so it came and went as other changes moved their timing.

**Cause.** A new leader ends an inherited term at once if its sequencer is silent and a majority of stuck nodes don't reach it. It took a term for inherited if that began no later than its own leadership.
But after a lost region the election itself carries a new term. That sequencer had sent its reports to the dead leader, and was no longer stuck, so it looked silent and apart. It was replaced 173 ms later, having made 27 blocks.

**Tried.** Also requiring that no block was anchored since the election. The seed still failed.

**Fix.** A term is inherited if it had a block when the leader began. An inherited one without any block now waits for the usual time-outs.

**Test.** `writes_pause_for_under_a_second_however_the_leaders_region_goes`, unchanged. With 120 seeds in place of its 12 it passed too.
