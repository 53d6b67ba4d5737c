# A full quota refused `DeleteSecret`

**Found by** [the model of a secret](../secret-lives.md), at seeds 601410 and 611906.

**How it showed.** `DeleteSecret` of a secret with no value got `LimitExceededException`.

**Cause.** With nothing to hide, the agent notes the delete in the labels, and the sequencer took that for any other growth.

**Fix.** A write that changes only that part of the note, and the list of versions, needs no room. Its size is bounded by the number of revisions, so repeats gain nothing.

**Cost.** Such a secret can exceed the quota by that note.

**Test.** `test_no_quota_refuses_delete_secret_of_a_secret_without_values` in `python/tests/test_secret_lives.py`.
