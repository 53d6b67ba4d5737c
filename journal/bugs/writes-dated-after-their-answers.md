# Writes were dated after their answers, and `rollback` undid them

**Found by** a model, as a tester, in its record of clients' requests: 45% of 17,558 versions had a date later than their acknowledgement.

**How it showed.** A script noted `date +%s` before a deploy, and rolled back to it. A password that had been rotated and read within that second went back to the leaked one. The command exited with 0.

**Cause.** Cluster time moves in steps, and lags by anything up to about 750 ms. A sequencer added all 750, so that nothing was dated before it was sent. `rollback` takes dates as exact.

**Fix.** The sequencer's own clock now picks the date, if it lies within 750 ms of that reckoning and not before cluster time. With right clocks a write is then dated between its sending and its answer.
Any other clock is ignored, and the date is the earliest that the reckoning allows. A host gains nothing: its monotonic clock could already move a date by up to 4 s.

**Not taken.** Always dating early: a bad write just after `TIME` would then stay, also with exit 0. Calling each change within a second of `TIME` `perhaps lost`: nobody could then roll back between two writes that `history` shows a second apart.
Taking the writer's clock: dates must not fall, so one undated writer would spoil everybody's.

**Cost.** Dates are a third of a second earlier on average, so a block with a new lifetime has that much less of its 2 s to be anchored, and a lifetime ends that much sooner within its slack. A sequencer whose clock is wrong by under 1.5 s can date by that error. Dates that 0.5.0 gave stay as they are.

**Test.** `a_write_is_dated_by_its_hosts_clock_if_cluster_time_allows_that_and_otherwise_early` in `crates/node/tests/rules/dates.rs`.
