# A jump of the leader's clocks pauses writes, ten seconds later

**Found by** the hour's soak, as its longest pause in writes: 2.42 s, with 72 writes late. It is open. Release 0.4.0 has it too.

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
