# Keys stopped rotating after a wrong clock was mended

**Found by** a model, as a tester.

**How it showed.** The servers ran a day ahead, and were mended with `time set`. A key with a period of 5 s then did not rotate for a day.

**Cause.** The period counts from the newest version's date, which lay in the future.

**Fix.** A key whose newest version is dated over a minute ahead is due. The index has a second queue for that, in reverse order, like the one for secrets that expired too early.

**Cost.** No format. One more entry in memory for each leaf with such keys, and one early rotation.

**Test.** `a_key_whose_newest_version_is_dated_ahead_rotates_once` in `node/tests/rules/imports.rs`.
