# A survivor that had missed a write asked the dead first

**Found by** a model, as a tester of the fix for [empty blocks](an-empty-block-stopped-the-survivors.md).

**How it showed.** Most members died. One survivor had missed a write, and had to copy from the other. The cluster was down for 18 s with 5 members, and over 100 s with 11.

**Cause.** A copy prefers the members that lately stored blocks in time. Only new blocks tell that, and none came. So each question went to a random member, and a dead one cost 5 s. Its silence was forgotten after 20 s, and an answer counted for nothing.

**Fix.** While any question has lately gone unanswered, the peers that have answered come first.

**What failed.** Preferring them from the start, where no peer was known to be prompt. A rebooted node then asked one peer for all its runs, which an existing test caught.

**Cost.** The first dead peer still costs 5 s. For 20 s after a silence, a copy turns to new peers only when those it knows lack something.

**Test.** `a_survivor_that_has_missed_a_write_soon_copies_it_from_the_only_other` in `testing/sim/src/dropping.rs`.
