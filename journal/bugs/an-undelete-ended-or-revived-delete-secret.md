# An older version's undelete ended `DeleteSecret`, or brought it back

**Found by** [the model of a secret](../secret-lives.md), at seeds 613498 and 613664. In both, the newest version was destroyed.

| How it showed | Cause | Fix |
|---|---|---|
| After `DeleteSecret`, the undelete of an inherited version made AWS's interface show the secret again | The agent dropped the note of the delete whenever it came to list a version | Only a new or a readable newest version ends it |
| After `DeleteSecret` and a kept delete, an undelete brought the secret back as marked for deletion | The note went into the bin and came back with it | An undelete from the bin drops it |

**Cost.** None.

**Test.** `test_an_older_versions_undelete_ends_delete_secret_only_after_a_kept_delete` in `python/tests/test_secret_lives.py`.
