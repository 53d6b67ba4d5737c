# `rollback` took a long-deleted value for the one of its time

**Found by** a model, as a tester.

**How it showed.** With kept deletes, a secret was deleted, made again, and expired. After a rollback that went too far, one to the right time said "as at TIME already" and exited with 0, while the deleted value was served.

**Cause.** An expiry takes the new secret's versions and leaves the deleted one's, and later versions are numbered after those. So the history has no gap, and its last version before `TIME` looks like the right one.
Only an erasure made the plan distrust a history.

**Fix.** One rule for both. After an erasure, or a lifetime that may have ended, a history counts only if one of its versions was changed between `TIME` and that cut, which shows that it is the same history.
Looking for the same mistake showed another: an erasure was forgotten if an import then brought the name back with dates before `TIME`.

**Not taken.** Calling every secret lost that has expired since. That would lose the deleted secret which a short-lived one has replaced, and kept deletes exist for it. Comparing hashes needs one for each kept version, which no message carries.

**Cost.** A version that outlasted an expiry and was then undeleted and replaced is called lost, although it is there.

**Tests.** `what_outlasts_an_expiry_is_restored_only_if_it_was_the_secret_then` and `the_old_dates_of_an_import_do_not_hide_an_erasure_before_it` in `crates/kedge/src/service/rollback/plan/tests.rs`.
