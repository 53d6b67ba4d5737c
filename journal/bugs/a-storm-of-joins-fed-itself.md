# A storm of joins that was short of CPU fed itself

**Found by** a model tester of clients' histories, on a crowded machine.

**How it showed.** 100 nodes joined six, all on one core. After 200 s, 36 served. Joiners had been sent back again and again, over 40 terms had ended, and the first six refused at times.

**Cause.** A joiner counts as storing from its first ack, long before it has the data, and each one widens the window. So the whole crowd was soon in, and anchors needed its acks. While all copied, those came too late. The registry sent the crowd back, anchors resumed, and it admitted the same crowd again.

**Fix.** For five minutes after a crowd that the members could not outvote has been sent back, the window admits one joiner for every two members that store blocks. Those can't hold up an anchor, and each that finishes makes room for more. It only delays joins, and one joiner always fits.

52 nodes joined six with 50,000 secrets, all on one core. Old and new ran side by side three times, on a machine at a load of 100 to 300:

| | Before | After |
|---|---|---|
| Joiners sent back, by the registry's log | 49, 307, 102 | 52, 52, 52 |
| Terms ended | 9, 36, 16 | 6, 11, 10 |
| Times that a node refused for want of a majority | 4, 6, 9 | 1, 0, 1 |
| Until all served | 64, 161, 73 s | 107, 123, 114 s |

**A wrong turn.** The first runs, with 70 and 100 joiners on one core, stayed bad with the fix too. An idle member took about 1.5% of that core while it was probed, so the grown cluster could not have run there at all.

**What is left.** The crowd still holds up anchors once, and once more after each change of the registry's leader, which forgets it.

**Cost.** After that first time the joins take about 1.6 times as long as a lucky run did. A crowd that holds up nothing is as quick as before. No new format.

**Test.** `a_crowd_that_has_held_up_anchors_comes_back_in_parts_that_cannot` in `registry/tests/rules/joining.rs`.
