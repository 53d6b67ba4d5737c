# An issuer with a new name and all new keys ended its revocations

## Symptom
Found by a model, as a tester of [an earlier fix](a-renamed-issuer-ended-revocations.md). While the old name was trusted, a revoked client logged in under the new one.

## Cause
Two listings of one `iss` with no key in common were taken for two Kubernetes clusters. Only the admins can know.

## Fix
A new listing is presumed to continue those with its `iss`, as OIDC has it. The command and the proposal say so, and `--separate` says otherwise, also afterwards.
Before format 6 there is nowhere to note that, so the command refuses such a listing without `--separate`, if any URI is revoked.

## Cost and what stays
Whoever adds a second Kubernetes cluster with the default `iss` must now pass `--separate`, or a pod's revocation also cuts off its namesake. Existing listings stay apart.

## Test
`login::revivals::a_revoked_client_stays_out_where_name_and_keys_change_at_once`.
