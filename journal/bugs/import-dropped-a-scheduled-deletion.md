# `import --vault` said nothing of a deletion that was still to come

**Found by** a model tester of the clients.

**How it showed.** A secret that Vault was to delete became permanent, with no note.

**Cause.** The import read only a version's data.

**Fix.** It names those secrets.

**Not taken.** Giving them a lifetime. Vault's deletion hides one version and can be undone, and an expiry erases the secret.

**Cost.** None.

**Test.** `test_an_import_from_vault_reads_back_through_the_agent`.
