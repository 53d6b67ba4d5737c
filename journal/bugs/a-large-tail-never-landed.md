# A large tail never landed over narrow links

**Found by** a model, as a tester of 0.6.0 on real processes, in 7 of 7 runs at 15 to 100 Mbit/s.

**How it showed.** The power failed during a bulk load. Nothing was read or written for the 90 s that were watched, and each node's data grew by 2 MiB a second.

**Cause.** The sequencer sent up to 48 MiB again, all of which had to land within one term of at most 6 s. Each term gave the blocks new hashes, so it started from nothing.

**Fix.** From format 7 the blocks get [the same headers in every term](../no-time-out-gives-up-a-member.md#keeping-what-has-landed), and nodes that have the bodies need none sent. Format 6 keeps the bug, since nodes of 0.6.0 don't count such copies as stored writes.

**What failed.** At first the simulator's test passed or failed by luck. Nothing of a tail is anchored, so the fetcher took it for a gap of a few blocks: it repeated its question every 350 ms, and forgot how slow the link was. The repeated answers then filled the link.
One open question for each peer was not enough: in ordinary seed 2101232, nine nodes at 11 Mbit/s sent each other the whole tail 29 times.
A node now has one question open in all, gets 512 KiB at a time, and keeps its measure of the link.

**Tests.** `a_large_tail_lands_over_narrow_links` in the simulator and on real processes, and the node's `lifetimes/tails.rs`. The simulator's seeds now narrow the links after a power cut.
