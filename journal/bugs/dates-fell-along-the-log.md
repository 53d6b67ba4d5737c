# A write was dated after a later one

**Found by** the project's tests, on a loaded machine.

**How it showed.** A rollback to the date of one write planned to hide a secret that had been written before it.

**Cause.** A node reckons the time from the registry's last word and its own timer. When cluster time lags, the next word pulls
that reckoning back by a part of a second, which can cross into the second before. This comes from reading: the failed run kept no
dates.

**Fix.** The sequencer gives no write an earlier date than the one before, unless the time has gone back by 3 s or more. That is a
correction, and must not be inherited.

A new sequencer at first started from its own reckoning, so a date could still fall at a quick handover. It now goes on from the
date of the last write that it applied.

**Cost.** None.

**Test.** `dates_do_not_fall_when_cluster_time_lags_what_the_node_had_reckoned` in `crates/node/tests/rules/lifetimes.rs`, and
`crates/node/tests/rules/dates.rs`.
