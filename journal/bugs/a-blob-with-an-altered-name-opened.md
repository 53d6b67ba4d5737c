# A blob with an altered name opened

**Found by** a model, as a tester.

**How it showed.** With a `KeyId`, `Decrypt` gave the genuine plaintext of a blob in which the key's name had been changed.

**Cause.** The name is not bound to the ciphertext. Since the fix for keys that are restored `--as`, the agent tried any key that `KeyId` named.

**Fix.** Only an imported version can have had another name, so only such a one is tried. For those it is still a known issue: nothing records under which names the same material is imported.

**Cost.** One more read when the names differ.

**Test.** `test_a_blob_with_an_altered_name_does_not_open` in `python/tests/test_aws_kms.py`.
