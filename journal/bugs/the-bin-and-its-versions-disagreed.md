# A kept delete and its versions disagreed

## Symptom
With `--keep-deleted`, an `undelete` of any number opened every older version. A `destroy` got 204 and did nothing. A secret came back with a lower version, and no watch told of it. `RestoreSecret` undid a forced delete that raced it.
A model found it, as a tester, on 0.5.0.

## Cause
The record's mark hid the older revisions, and any undelete cleared it. Whether a change got a version was decided inside one step of the edit, after the mark had gone. Only an undelete found such a record, and AWS's restore was a plain undelete.

## Fix
`Edit::mark_change` compares what a read gives before and after each write. Leaving the bin marks each revision as deleted, except for those that the write names or that a rollback goes back to. A destroy finds a secret in any state.

AWS's delete and restore carry the history's version. It rides among their numbers as one that no revision can have, so they need no format, and a sequencer of 0.5.0 treats them as it did.

## Cost
Vault's `undelete` of the newest version no longer opens the older ones. One test had expected that, and a destroy that did nothing, and was changed.

## Tests
`node/tests/rules/lifetimes/bin.rs`.
