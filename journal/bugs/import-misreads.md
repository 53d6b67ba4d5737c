# `import` skipped secrets, or took other teams', and exited with 0

**Found by** model testers of the clients and connectors.

**How it showed.** While a Vault mount was moved, it copied 259 of 3,000 secrets. `--vault ./secret/payments` copied the whole
mount. An AWS secret that starts with a brace was refused.

**Cause.** Every 404 counted as "deleted". A path that did not start with the mount's was taken for its root. A brace was taken
for JSON.

**Fix.** A 404 counts only with Vault's empty list of errors, or with data; any other fails the import. The path must be tidy and
start with the mount. AWS's text is unwrapped only if it parses as an object. Deleted secrets are named. So are empty and nested
values in a file, since an unknown tool's wrapper and the end of wrapped base64 look like those. That stays a note: refusing them
would break ordinary files.

**Cost.** None.

**Test.** `an_import_leaves_out_only_what_vault_calls_missing_and_reads_only_its_folder` in `crates/kedge/tests/truth.rs`.
