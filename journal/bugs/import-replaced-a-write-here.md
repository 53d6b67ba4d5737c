# A second import replaced a write that was made here

**Found by** a model, as a tester.

**How it showed.** A service that had switched wrote version 2 in Kedge, while another wrote 2 to 4 in Vault, which kept two. `import --history --overwrite` hid Kedge's, said "0 in conflict", and exited with 0.

**Cause.** A version that Vault has dropped, deleted or destroyed can't be compared, and was taken for a copy.

**Fix.** Each write of an import notes its newest number in the labels. A secret counts as a copy only if its newest version is within that number, or has Vault's value.
A copy that has since been given a lifetime is a conflict too, as in a plain import.

**Not taken.** Telling by dates, which a second import replaces with the day's. Telling by the writer's name, which one profile gives to both. A field in the history's answer, which older clients could not decode.

**Cost.** About 100 bytes of labels for each imported secret. An agent of 0.4.0 shows that note as `custom_metadata`.
A secret that 0.5.0 imported has no note. At first that made it a conflict once Vault had deleted its newest version, as the fix's tester found. Such a version now counts as a copy if it has Vault's date.
It is still a conflict if `--overwrite` had brought that version, or if Vault has dropped it and it is not the first.

**Tests.** `crates/kedge/tests/old_imports.rs`, and `test_a_write_here_stays_although_vault_has_dropped_its_number` in `python/tests/test_mounts.py`.
