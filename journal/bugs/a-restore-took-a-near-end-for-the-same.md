# `restore --app` took a lifetime that ended seconds later for the backup's

**Found by** [the model of a secret](../secret-lives.md), at seeds 611278 and 611843.

**How it showed.** A token was put again 9 s after its first put. The restore called it unchanged, and it kept the later end.

**Cause.** Ends within 10 s counted as one, since before format 6 a restored lifetime ends that much late.

**Fix.** From format 6 they must be equal.

**Cost.** None.

**Test.** `test_a_restore_takes_no_end_for_the_same_that_is_seconds_later` in `python/tests/test_secret_lives.py`.
