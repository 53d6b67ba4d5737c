# A write was dated after a later one

**Found by** the project's tests, on a loaded machine.

**How it showed.** A rollback to the date of one write planned to hide a secret that had been written before it.

**Cause.** A node reckons the time from the registry's last word and its own timer. When cluster time lags, the next word pulls
that reckoning back by a part of a second, which can cross into the second before. The failed run kept no dates.

It was shown later on real processes, with one writer through the library. With the fix taken out, 46 of 21,550 writes were dated before
the write before them, with or without pauses of servers. With it, none of 18,940 were. Three earlier tries showed nothing, with or
without the fix: a starved core and paused replicas, both over plain HTTP, where each write confirms first and so keeps the reckoning from
running ahead; and a few writes around each pause, which were too few.

**Fix.** The sequencer gives no write an earlier date than the one before, unless the time has gone back by 3 s or more. That is a
correction, and must not be inherited.

A new sequencer at first started from its own reckoning, so a date could still fall at a quick handover. It now goes on from the
date of the last write that it applied.

**Cost.** None.

**Test.** `dates_do_not_fall_when_cluster_time_lags_what_the_node_had_reckoned` in `crates/node/tests/rules/lifetimes.rs`, and
`crates/node/tests/rules/dates.rs`.
