# An erased secret came back without its tags

**Found by** a model, which listed the manual's admitted limits as leads.

**How it showed.** After `restore --app`, a force-deleted secret had its value, but no tags and no description. A service that lists by tag did not find it.

**Cause.** The command wrote plain puts, and no write of several secrets could carry labels.

**Fix.** At format 6 a secret that has no history gets the backup's tags and description, in the same write. One that exists keeps its own.

**Not taken.** Restoring the stages. They name versions that the command does not write.

**Cost.** Up to two more reads for each secret that has labels in the backup.

**Test.** `test_an_erased_secret_comes_back_with_its_tags` in `python/tests/test_putting_back.py`.
