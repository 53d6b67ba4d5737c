# After a rollback, two old versions with equal bytes were taken for copies

**Found by** [the model of a secret](../secret-lives.md), at seed 613073.

**How it showed.** A secret was deleted and kept, made again with no value, and rolled back. Vault's delete or destroy of one old version then took another along.

**Cause.** Revisions that the note knows of and does not list are matched by their bytes, for the sake of 0.5.0's copies. Inherited ones were exempt by the record's mark, which goes when the old secret comes back.

**Fix.** The note itself says up to which number its revisions are no such copies.

**Cost.** About 15 bytes in such a secret's labels.

**Test.** `test_inherited_versions_with_equal_bytes_stay_apart_after_a_rollback` in `python/tests/test_secret_lives.py`.
