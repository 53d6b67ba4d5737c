# An import replaced a twin that was made here

**Found by** the [lives of secrets](../secret-lives.md). It stayed a known issue in 0.6.0.

**How it showed.** A secret was made here and in Vault in the same second, with the same tags, and was then deleted here. Once Vault had dropped that version, `import --history --overwrite` wrote over it.

**Cause.** An import of 0.5.0 left no note. So where no value could be compared, the command took equal dates and tags, and a later change, as a sign of its own copy. Each narrowing of that guess left a smaller twin, since the two records can be equal.

**Fix.** The guess is gone, with the extra effect that the sequencer made for its sake. An import replaces only what a note names, or what it has compared.

**Cost.** A copy by 0.5.0 whose newest value Vault no longer gives is now a conflict. The command names it and exits with 4, and its user deletes it first. That loses nothing, whereas the wrong guess overwrote a secret.

**Tests.** `test_an_import_leaves_a_deleted_twin_with_the_same_tags` and `a_copy_without_a_note_or_a_value_to_compare_is_a_conflict`.
