# Spellings that Vault reads otherwise

**Found by** a model that compared 1,995 spellings with Vault 2.0.1.

**How it showed.** `"auto_rotate_period": null` ended a key's rotation, where Vault keeps it. `"versions": "010"` destroyed version 10, where Vault destroys 8.

**Cause.** A null was taken for zero, as it rightly is for numbers and flags. Vault's `field_data.go` treats only times otherwise. And two of three parsers of numbers bypassed the one that refuses octal, which itself let `+010` through.

**Fix.** A null time is left out. One function reads all three. It refuses a leading zero only where the two readings differ, so `07` goes on working. Following Vault would destroy a version that the caller hardly meant.

A second model found that `false` and `[]` still passed for a time of zero. Vault refuses them, and now so does Kedge.

**Cost.** None. **Tests.** `a_null_time_is_left_out_and_an_empty_one_is_zero` and `a_number_that_vault_reads_otherwise_is_refused_in_every_form`.
