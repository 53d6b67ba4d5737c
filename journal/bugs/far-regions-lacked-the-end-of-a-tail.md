# Far regions lacked the end of a tail

**Found by** the simulator's `the_registry_returns_from_an_outage`, when another change dealt its seeds anew.

**How it showed.** After every replica had been down for 2 s, requests were late for up to 1.38 s, where the test allows 1 s. Its three seeds had been lucky: 7 of 30 others took that long.

**Cause.** The old sequencer made blocks until it heard of the cold start. The other regions had heard by the time that its last ones arrived, and dropped them.
So the [tail](a-large-tail-never-landed.md) ended in writes that only one region had. The others waited 160 ms before they asked for the copies, and each answer waited for a quorum check.
Just before the anchor, the registry took the new sequencer for cut off, and the next one began again.

**Fix.** The sequencer sends its newest copies right after the block that takes them up: at most 32, and 128 KiB. A node treats them as it would fetched ones, and no hub counts acks for them. All 30 seeds now take under 1 s.

To ask at once, and to spare that term, would have left about 1 s. Above some 1,000 writes a second the copies that are sent will not reach, and it is as slow as before. That was not measured.
