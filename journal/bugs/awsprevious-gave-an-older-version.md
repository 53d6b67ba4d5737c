# `AWSPREVIOUS` gave a version from further back

**Found by** the [model of a secret](../secret-lives.md), which a model wrote.

**How it showed.** With a `max_versions` of 1, two writes through Vault's interface left `AWSPREVIOUS` on an older version that another stage had kept.

**Cause.** The agent works out the stages by replaying the revisions that came after its note. It replayed only those that were still kept.

**Fix.** At a gap in the numbers, both stages leave the versions that had them.

**Cost.** None.

**Test.** `test_awsprevious_does_not_fall_back_to_an_older_staged_version` in `python/tests/test_secret_lives.py`.
