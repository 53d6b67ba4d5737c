# `restore --app --prune` erased what a fast clock had only hidden

**Found by** a model, as a tester.

**How it showed.** A backup was made while cluster time was 2 h ahead. After `time set`, a restore left a bad value in a secret whose hour still ran, and `--prune` erased an untouched one. Both exited with 0.

**Cause.** The backup has such a record, marked as expired. The command skipped it by that mark, before it compared ends with its own clock.

**Fix.** It ignores the mark, and goes by the end alone.

**Cost.** None.

**Test.** `a_secret_that_a_fast_clock_has_marked_as_expired_is_in_the_backup` in `crates/kedge/src/operator/restore/app.rs`.
