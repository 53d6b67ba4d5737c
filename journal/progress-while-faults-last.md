# Progress while faults last

Every other run of the simulator undoes its faults before it asks for progress, so it can't see an outage that lasts as long as an ordinary fault. [This one](evidence/simulator.md#faults-that-last) mends only a set of servers that the manual calls enough. The idea is TigerBeetle's.
A model that wrote none of the fixes for outages wrote it from the manual. It had read their reports.

## On 0.5.0
Seventeen of seeds 0 to 599 fail at 15fab2f7, and 19 and 93 are among CI's hundred. In sixteen, [a joiner that stores nothing stops the drop](bugs/an-idle-joiner-stopped-the-drop.md). In 156 a replacement that obeys `/readyz` stops all writes.
With regions drawn evenly, no replacement failed there. So one cluster in three now has lone members in all regions but one.

## What the first version asked too much of
Six of the first 4,000 seeds failed on the mended code, all alike. Seven members may be dropped. Two or three have failed disks, or are half cut off, and keep their slots since they reach the registry. A sound one is silent for a moment, and is dropped.
When it returns, the sound *members* are no majority, although the sound *nodes* are. It can't become a member, since that takes an anchor.

The manual promises service only to a majority of members, so the check now goes by the present view. It mends one more harmed member, but only if a mended one was dropped while it was silent, or the harmed one had joined later.
Without `--drop-silent` those clusters would have served. `membership.md` now says so, with the step that ends it. Counting a returning node before an anchor would change what a majority is, and was not tried.

Six of the next 2,000 failed only at a sound *joiner*, while the members served. In two, harmed joiners filled the join window, which the manual allows for up to five minutes.
In four, the joiner's disk took 20 s for a piece of its copy, and it took no write until that piece was in. That was [a bug](bugs/a-copying-joiner-said-that-data-was-missing.md). Joiners are now asked unless harmed ones may fill the window.
