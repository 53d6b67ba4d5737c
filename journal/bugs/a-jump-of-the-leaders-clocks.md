# A jump of the leader's clocks pauses writes, ten seconds later

**Found by** the hour's soak, as its longest pause in writes: 2.42 s, with 72 writes late. Releases 0.4.0 and 0.5.0 have it.

The pause began 9.9 s into a fault, when nothing else happened. Reads went on, and the only line in any log was a term that ended for `Stalls`.
I first suspected the machine's disk, which other work shared, but a probe that synced once a second showed no wait. The soak's other jump of a leader had ended after 5.5 s, and cost no write.
A workload with only `jump_clock` at `registry-leader`, for 20 s, paused writes for 2.4 to 2.6 s in six tries of six, three of them on 0.4.0.

A replica whose clocks jump by over five minutes doubts them for 10 s, and then takes the jump for a pause. Its vote leaps, so it forgets its count.
For the next 2.4 s the others' votes might be from before that pause, and do not outvote its own. The leader then anchors no block with a write, since by its own vote that write's date is long past.
Nodes report that their forwards stall, and a sound sequencer is replaced.

| Option | |
|---|---|
| Count the others' votes at once | After a true pause they may be old, and lifetimes would end early |
| Go on doubting while cluster time moves | It looks right, since a moving time shows that the others are not away. Not built: it changes the rules of time, just before a release, for a pause that loses nothing |
| The leader stands aside when it begins to doubt | It would cost one hand-over. Not built either |

**Fix.** None of those. The pause, if there was one, came before the doubt, and the count was forgotten then. Every vote that is heard ten seconds later is new, so the end of the doubt keeps the count. To go on doubting would only have moved the outage to the next replica's failure.

**Cost.** None. A jump of under five minutes can't be told from a pause, so by the code it still holds writes for 2.4 s, at once.

**Test.** `a_jump_of_the_leaders_clocks_pauses_no_write` in `crates/registry/tests/rules/anchors.rs`.
