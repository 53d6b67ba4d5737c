# A time's zone was dropped

**Found by** a model tester who followed the manual for teams.

**How it showed.** `delegate add --until 2027-01-10T22:31:46.832+09:00` gave a duty that lasted nine hours too long. `audit export --since`
with such a time printed no record, and exited with 0.

**Cause.** After a fraction of a second, `humantime` stops at a `+` that is six bytes from the end, and assumes that `00:00` follows.

**Fix.** Every time is read in `kedge_core::clock`, by the `time` crate, which applies the offset. Refusing offsets would have been as safe,
but `date -Is` and most languages print them. A time with no zone stays UTC where it was taken before, and `rollback` still refuses it.

**Cost.** None.

**Test.** `an_offset_is_applied_or_refused`.
