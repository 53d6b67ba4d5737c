# A stale file of keys passed while its issuer was revoked

## Symptom
Found by a model, as a tester of 0.5.0. A key leaked, the keeper withdrew it, and an admin revoked the issuer. The usual `ca add-issuer` with the old file then passed, and the stolen key logged in.

## Cause
The guard against stale files looked its CA up among the trusted ones, and took "not found" for "new". The look-up of the audience did the same, so a revoked issuer came back with the default one.
A new name for the same issuer passed the guard too.

## Fix
One look-up, `last_listing`, covers trusted and revoked CAs. For a new name, the guard goes by the kept listings of the same `iss`.

## Cost and what stays
Adding a second Kubernetes cluster with the same `iss` can need a `touch`, as the error says. The guard still goes by the file's date, so a fresh copy of an old file passes it.

## Test
`login::revivals::a_stale_file_is_refused_also_for_a_revoked_issuer_or_under_a_new_name`, which fails on 0.5.0's executable. `a_revoked_issuers_tokens_have_no_other_way_in` covers the audience.

## What a second tester found
After a renaming, the old file passed under the *former* name, since the look-up stopped at the revoked namesake. A name that is not trusted is now checked against every listing of its issuer: `a_stale_file_is_refused_under_a_former_name`.
