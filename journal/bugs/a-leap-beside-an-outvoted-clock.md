# One leaping clock took cluster time along, beside an outvoted one

**Symptom.** Ordinary seed 28553 on 704daf46: "cluster time is 962 ms ahead". Of three replicas, the leader's wall clock was set wrong, and 2 s later another's clocks began to run fast. The third was right, and running.

**Cause.** Two rules met.

- A vote that leaps makes a replica forget the others' votes, which may be from before a pause, until they come again.
- An outvoted clock sets no pace, so that time goes on when one of the other two stops.

For the moment between the leap and the sound replica's next vote, the leader took that replica for stopped, left out its own vote, and followed the leap. Time never falls, so the moment was enough. The key nodes' clocks stop only leaps of 8 s or more.

| Option | Verdict |
|---|---|
| Excuse it, since two clocks of three are wrong | Two of the three votes were right, so the median can do better |
| Count the vote of a replica whose wall clock alone is wrong | A vote never falls behind cluster time, so a slow replica shows only by its wall clock |
| Leave no vote out while a forgotten one is awaited from a replica that was heard in the last 2 s | Chosen. A stopped replica's vote lasts as long |

With the third replica truly stopped, the one clock that is left still sets the pace.

**Test.** The registry's `beside_an_outvoted_clock_one_that_leaps_does_not_take_time_along`.
