# A deleted or destroyed password was read from a copy

## Symptom
After a rotation through Secrets Manager, `DeleteSecret` and Vault's `destroy` of the current version succeeded, and a read-only client still got that password by an earlier version.
A model found it, as a tester, on 0.5.0.

## Cause
`AWSCURRENT` has to be the newest revision, so the agent copies values to the top. Only the agent's note in the labels told versions from copies, and the sequencer could not read it. `DeleteSecret` hid only the newest revision.

## Fix
The sequencer reads the labels, by the job that already fetched first answers for repeats. A revision that the note knows of, and that holds none of its versions, is a copy of the next version with the same
length and keyed hash. A delete, an undelete or a destroy takes a version with its copies. One that names only a copy of the newest is refused, since a script that clears away old versions would otherwise destroy the current password.

`DeleteSecret` hides every revision, and the sequencer notes which in the same effect, so that `RestoreSecret` opens no version that was deleted besides. The deletion also outlasts a `destroy` of the newest version, which used to end it.

Three designs were weighed and not built:
- Stages and copies as fields of the record. That needs format 6, and knows nothing of secrets that 0.5.0 stored, or that its agents write.
- Copies that share one stored value. 0.5.0's store has never had a record with a value twice, and a copy would name the wrong writer.
- Telling what `DeleteSecret` hid by its date. Another delete in the same second has the same one.

## What a tester then found
A model that tested this fix beside 0.5.0 found that it had made four bugs, and left three.

| Symptom | Fix |
|---|---|
| `RestoreSecret` through an agent of 0.5.0 brought back only `AWSCURRENT` | An undelete of the newest version undoes all of `DeleteSecret` |
| So it did at a sequencer of 0.5.0 | The agent names every number that the delete hid |
| There, `DeleteSecret` did nothing if the newest version was destroyed | The agent reads again, and notes the delete if nothing happened. Noting it whenever the format was below 6 left the older versions readable, as the tester then showed |
| A `rollback` across `DeleteSecret` and a put left the staged versions hidden | The deletion counts for a restore while its last revision is as it left it |
| A new secret on a kept name forgot which old revisions were copies, so a destroyed one came back by `rollback` | The sequencer notes them in the new labels. They are forgotten if that secret expires |
| An agent of 0.5.0 wrote the note back without that | The sequencer adds its own fields to every amendment's note |
| A `destroy` of a version that had been dropped left its copies | Each amendment notes every copy, and up to 256 dropped numbers stay while a copy does |

A model-written random test then showed that matching by bytes destroyed the wrong version, if two had the same. The sequencer now notes each copy as it is made, and matches only those that 0.5.0 made.
A second tester found that versions beyond the note's 100 passed for copies, and that an undelete of a dropped number did nothing. Both are mended.

An agent of 0.5.0 sends the same request for `DeleteSecret` as for Vault's delete, so it still hides only the current value. That is a known issue.

## Cost
No format. A write to a secret that has labels decrypts and parses them on the sequencer's thread, and waits for a job if they are not cached. That was not measured. Secrets without labels pay nothing.
If the labels are lost on every node, copies are not known. In what 0.5.0 wrote, two versions with the same bytes can be taken for each other's copies. Copies of what 0.5.0 has already destroyed stay until one of them is named.

## Tests
`node/tests/rules/lifetimes/stages.rs`, `a_restore_undoes_all_of_a_delete_that_a_put_has_followed`, and `python/tests/test_one_secret.py`.
