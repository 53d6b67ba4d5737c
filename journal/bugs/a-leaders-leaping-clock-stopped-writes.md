# A registry leader whose clock kept leaping stopped all writes

**Found by** reading, after a model tester had shown [the same for a follower](one-replicas-clock-stopped-service.md). That script then showed it, aimed at the leader.

**How it showed.** The leader's monotonic clock leapt 9 s each millisecond. In 20 s none of 21 puts passed, and it ended about 45 terms as slow.

**Cause.** After each leap a replica forgets the others' votes for the time, and without them it anchors no dated block. Its links were good, so it stayed leader.

**Fix.** After eight leaps in a row, each within 2 s of the last, a replica lets another lead for 10 s, as one whose links keep breaking does. All 120 puts then passed.
Unlike that one it still tells nodes that it is ready, since a stall of every machine would otherwise make them all refuse.

**Cost.** A leader that is paused for over a second eight times running hands over.

**Test.** `a_leader_whose_clock_keeps_leaping_stands_aside`.
