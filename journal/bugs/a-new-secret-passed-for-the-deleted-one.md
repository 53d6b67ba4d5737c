# A new secret passed for the deleted one of its name

## Symptom
With `--keep-deleted`, `CreateSecret` with no value after a forced delete made a secret that was marked for deletion. `RestoreSecret`, as advised, served the deleted password. Vault's `cas=0` failed.
A model found it, as a tester, on 0.5.0.

## Cause
A new secret has the old one's revisions as hidden ones, so that a rollback can undo both writes. Until it had a value, the newest of those was taken for its own.

## Fix
Until then, only the list of writers shows them, and `cas=0` holds. The agent reads that list to number the first version, and the sequencer refuses a note whose numbers are not the record's.
A field in the history was the suggested fix, but earlier clients could not have decoded it.

## Cost
Up to two more reads for a secret's first value. An agent of 0.5.0 is refused that put.

## Tests
`node/tests/rules/lifetimes/bin.rs`: `a_new_secret_with_no_value_has_no_versions`, and `test_a_secret_that_is_made_again_with_no_value_is_new`.
