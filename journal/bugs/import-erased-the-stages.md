# A second import erased AWS's stages and description

**Found by** two models, as testers.

**How it showed.** `import --history --overwrite` of a secret that had not changed in Vault erased its stages and its description, and exited with 0.

**Cause.** It compared and replaced the labels whole. They hold AWS's note beside Vault's `custom_metadata`.

**Fix.** It compares only the tags, and writes the note back.

**Cost.** None.

**Test.** `test_a_later_import_keeps_the_stages_and_the_description` in `python/tests/test_mounts.py`.
