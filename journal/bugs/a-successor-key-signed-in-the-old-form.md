# A successor key signed in the old key's form

**Found by** a model tester of Vault's interface.

**How it showed.** A P-256 key had version 1 and one that had leapt. It was destroyed, and an Ed25519 key was imported under its name as version 2. A running agent wrapped that key's signatures
in ECDSA's ASN.1, and answered 200.

**Cause.** The agent remembered a key's kind with its oldest and newest number, and took all between for that key's. Only the numbers that a key really had are barred to its successors.

**Fix.** It remembers the numbers themselves. Keeping only the last run of them would be smaller, but would cost a read at each use of an older version.

**Cost.** Four bytes a version, so at most 4 MB an agent.

**Test.** `a_number_that_a_rotation_leapt_over_is_not_the_keys`.
