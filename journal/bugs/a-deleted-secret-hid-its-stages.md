# A deleted secret hid its stages

**Found by** a model, as a tester of 0.6.0. Release 0.5.0 did not have it.

**How it showed.** After `DeleteSecret`, `DescribeSecret` listed only the current version's stages. `AWSPENDING` and `AWSPREVIOUS` seemed lost until `RestoreSecret`.

**Cause.** Since 0.6.0 that delete hides every version, and the agent leaves out hidden ones, as it must after Vault's delete.

**Fix.** The note lists the versions that only `DeleteSecret` hid, and those stay in every listing. Each read and write refuses a deleted secret before it looks for a version, so no value is given.
Showing all hidden versions of a deleted secret is simpler, but would list stages that a restore does not bring back.

**Test.** `a_deleted_secret_shows_the_stages_that_a_restore_brings_back`.
