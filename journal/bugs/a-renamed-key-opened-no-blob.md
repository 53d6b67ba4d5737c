# A key restored under another name opened none of its AWS blobs

**Found by** a model, as a tester.

**How it showed.** After `restore --key --as`, `Decrypt` with the new name got `IncorrectKeyException`, and without one called the blob damaged.

**Cause.** A blob holds its key's name, and the agent compared names. So does Kubernetes' `key_id`. Only the cipher can tell whether it is the same key.

**Fix.** The agent tries the key that `KeyId` names, and says `IncorrectKeyException` only if that fails. For Kubernetes it tries its own key after the one in the id.

**Cost.** One more request for a wrong key. A blob with no `KeyId` still goes by its own name, since nothing records the new one.

**Test.** `test_a_key_under_a_new_name_opens_its_blobs` in `python/tests/test_aws_kms.py`, and its like in `test_kubernetes_kms.py`.
