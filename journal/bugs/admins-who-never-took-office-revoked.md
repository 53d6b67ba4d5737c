# Admins who never took office could revoke in a healthy cluster

## Symptom
Found by a model that compared 0.5.0's tests with 0.4.0's. Each key of a signed `admin set` could revoke every node. The fix's author saw that it also got the audit trail's keys.

## Cause
A registry that has gone back can't tell such keys from [admins whom it has forgotten](forgotten-admins-could-not-revoke.md), and it gave them that benefit at all times.

## Fix
They have it only while the registry is in doubt: on probation, disputed or in a recovery, or if the replica's own note has their `admin set`. 0.4.0's test is restored.

## Cost and what stays
If every server that is heard went back, true heirs must run `recover` before they can revoke. The simulator's admins now accept that one refusal.
During a cold start's probation, keys that never took office can still revoke. Ending that needs a receipt of office from the registry, which a new admin's profile may never have fetched.

## Test
`a_registry_takes_no_revocation_from_admins_who_were_only_proposed` and `admins_whose_set_was_signed_and_never_carried_out_neither_revoke_nor_audit`, in the registry's `trust`.
