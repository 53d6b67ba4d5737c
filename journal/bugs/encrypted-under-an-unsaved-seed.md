# A named key's version was used before a majority had its seed

**Found by** a model tester of the promises.

**How it showed.** With two of three nodes down, a rotation was anchored as a block that the registry carried. It was never acknowledged, but the third node encrypted under the new version.
After that node and the registry were lost, the ciphertext never opened, and no loss had been shown.

**Cause.** Nodes apply a block when it is anchored. Results of writes wait for a majority, and so do generations, but uses of named keys did not.

**Fix.** The node tells its store the highest version that a majority has stored, and a key's later versions are not seen. A confirmed read whose head has such a seed waits for the majority,
since another node may have acknowledged the rotation already. A leased use that meets one takes a confirm. After a start or a jump, any of the last blocks may have had a seed, so reads wait until those are stored.

**What was weighed.** Not applying such a block would stop a new term, which needs its head applied. Refusing instead of waiting would fail a use that follows its own rotation at another node.

**Cost,** not measured: reads that coincide with a key's creation or rotation wait for word of its majority, which is at most one more trip. No new format.

**Test.** `named::a_version_is_used_only_once_a_majority_has_stored_its_seed`.
