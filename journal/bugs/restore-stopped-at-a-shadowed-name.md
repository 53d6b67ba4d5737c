# `restore --app` could never pass a name that a share had taken

**Found by** a model tester of the operator's tools.

**How it showed.** An app had its own secret under `@ops/` from before `ops` shared with it. Every run exited with 7 there. After eight runs, 1,489 of 2,000 secrets still had the bad value.

**Cause.** The first refusal ended the run, and that name sorts first.

**Fix.** A name under `@` that is forbidden is listed, the rest are restored, and it exits with 3.

**Cost.** None.

**Test.** `a_restore_goes_on_past_a_name_that_a_share_has_taken`.
