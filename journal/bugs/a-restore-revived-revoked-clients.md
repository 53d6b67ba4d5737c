# A whole restore served clients that were revoked after its backup

## Symptom
Found by a model, as a tester of 0.5.0. It gave no warning, even while the old registry answered.

## Cause
The policy was the backup's. The old registry was asked only whether it served.

## Fix
The restore takes from the old registry all that cuts a client off: revoked clients, apps and CAs, withdrawn keys, ended renewals and dismissed certifiers. It lists them, and says so if it could not learn all.

## What was not done
**The recovery's merge.** It also takes destructions, which a restore may be meant to undo, and the revocation of the release, with which the manual stops the old cluster.

## Cost and what stays
A registry below format 6 does not give its revoked clients' ids, so the command only names their apps. Taken entries never expire. Roles, shares and mappings stay the backup's.

## Test
`open_rights::a_restore_revives_no_client_that_was_revoked_after_the_backup`.
