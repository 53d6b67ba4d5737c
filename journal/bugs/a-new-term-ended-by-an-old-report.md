# A new term was ended by a report from before it

## Symptom
Losing the leader's region paused writes for 1.23 s on separate machines, and for 0.6 to 0.8 s in the simulator. With nine nodes on six busy cores, the logs of three runs in three showed
two terms ending: one with the election, and the next 300 ms after it began, as `CutOff`.

## Cause
While the log stands still, nodes report who answers their pings. The new sequencer stops reporting when its term begins, so its last report stays for a second. That one was
made early, with few answers. The others go on reporting until they hear from it, and so look better linked. The registry took the old report to mean
that the sequencer had tried and reached nobody, and ended its term after 300 ms without an anchor.

A first anchor takes two round trips of 140 ms. The simulator's quick machines stayed just under the 300 ms. With disks of up to 30 ms, 3 seeds of 12 ended two terms.

## Fix
A sequencer has tried only if it reports being stuck 350 ms or more after its term began, which is the soonest that it can know. Raising the 300 ms would only have moved the edge.

I first took the pause for the [floor of four round trips](../losing-the-leaders-region.md) plus load. That this bug caused the 1.23 s is inferred: it has not run on separate machines again.
