# An accepted loss did not list a generation whose seed it gave up

**Found by** a model, as a tester, on real processes.

**How it showed.** The master secret was rotated while one node was off, and the other two were then lost. `recover --accept-loss` printed `"dropped": []`, and no node could derive under the new generation.

**Cause.** The list compared policies. The kept policy still had the generation's hash, but its seed is a write in the data log, and nothing said where.

**Fix.** The registry notes with each generation the version that a majority had stored when it was anchored. A founding that keeps less lists it. The seed may lie a few writes below that version, and the line says so.

**Cost.** One field of format 6. A generation that was anchored before the raise has none, and is not listed.

**Test.** `a_generation_is_listed_if_only_the_lost_nodes_had_its_seed`.
