# A lifetime that began while time was ahead outlived `time set`

**Found by** a model tester of clients' records, as [a lead](wrong-time-outlived-its-correction.md).

**How it showed.** With cluster time a year ahead, a secret got a `ttl` of a minute. After `time set` it was served for a year.

**Cause.** Its end was stored as a date, and nothing looked at that again.

**Fix.** A version whose date is in the future has truly begun by now. So its lifetime counts again from now, which ends none early. The sequencer searches an app for those
after a correction, once a write of that app has told the same time, and its own host does too. A wrong `time set` so shortens nothing, also if the admin then writes from the same machine.
"Now" includes the longest that the write can have been repeated. The new end's last millisecond marks it, so that a later term does not shorten it again.

**Tried and dropped.** On paper: taking off the size of the correction, which ends a lifetime early if the error had grown since. Mending the version's date too, which would need no mark:
`rollback` knows by that date that it can't place the version, and would guess. Not reviving a secret that both began and ended under the wrong time: a second leap may have ended it.

**What stays.** It ends late by up to the time for which the error lasted, and an app that never sends `Date` keeps the whole error. [The reason](limits-of-time.md).

**Cost.** Format 4, which records corrections. Until the wrong time has come, each term reads the records of each app that writes once, 2,000 at a sweep. Not measured.

**Test.** In the node's `lifetimes`: `a_lifetime_that_began_while_time_was_ahead_counts_from_the_correction`, `no_lifetime_is_shortened_twice` and `a_wrong_correction_shortens_no_lifetime`.
