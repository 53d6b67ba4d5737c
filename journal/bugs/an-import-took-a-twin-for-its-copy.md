# An import took a secret of the same second for its own copy

A model-written random test found that `import --history --overwrite` replaced a secret that was made here in the same second as Vault's, once Vault had dropped that version.

An import of 0.5.0 left no note, so equal dates passed for proof of a copy. Such an import always ended with a change of the settings, and that is now required too.
A twin whose metadata has changed since still passes. What 0.5.0's command imported at a newer sequencer can now be a conflict.

The test is `an_import_leaves_a_secret_made_in_the_same_second` in `python/tests/test_secret_lives.py`.

**Later.** At seed 620574 the model found a twin that had been deleted here, which is a last effect like an old import's. Unless a value agrees, the tags must now be Vault's too. So a copy by 0.5.0 is a conflict if Vault has since dropped all its values and changed its tags.
A twin with the same tags has the very record of such a copy that was changed here, so no rule can take one and leave the other. Refusing both would keep serving what Vault has destroyed, for every history that 0.5.0 imported, to spare a coincidence within one second. It is a known issue.
