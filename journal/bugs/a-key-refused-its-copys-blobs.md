# A key refused the KMS blobs of its restored copy

**Found by** a model's [check of keys' lives](../key-lives.md), in seeds 1269, 1684 and 20012.

**How it showed.** A key was restored `--as` another name, and made blobs there. With the original's `KeyId` they got `IncorrectKeyException`, also once the copy was gone.

**Cause.** A blob with another name was tried only with an imported version, so that one with an altered name would not open.

**Fix.** A restored seed ends its ciphertexts' random header with a hash of its name. Such a blob is tried with any key. To every other reader those bytes are as good as random, and the cipher's key covers them.

**What failed.** The check was first told to allow that refusal. The allowance is gone.

**What stays.** An imported key still opens a blob whose name was altered. That blob is byte for byte one that the same key could have made under that name, here or in a former cluster, and those must open. Refusing only newer blobs would need a mark in every ciphertext, and an imported cipher's nonce has no room for one.

**Cost.** A copy's header has 160 random bits, and not 192. Blobs that a copy made under 0.5.0 still need the copy's `KeyId`.

**Test.** `test_a_key_opens_the_blobs_of_its_restored_copy`.
