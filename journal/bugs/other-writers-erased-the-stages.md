# Other writers erased AWS's stages and staged versions

## Symptom
`custom_metadata` through an agent of 0.4.0, or through any agent while another made the secret, erased version ids, stages, the description and the kind. A put or a `rollback` dropped a version that a stage had kept.
A model found it, as a tester, on 0.5.0.

## Cause
To the sequencer, labels were bytes. A write of metadata whose read had found nothing had no condition, and only AWS's own writes said which revisions to spare.

## Fix
The sequencer [reads the note](a-deleted-password-had-a-copy.md). Labels that would drop it fail as a condition does, so today's agent reads again, and an old one gives up. Every put spares the versions that keep a stage.
A condition for "absent" was the suggested fix. It would not have stopped old agents, and a sequencer of 0.5.0 would have refused every first write of metadata.
At first it also guarded the note that an import leaves, and a tester found that this shut old agents out of every imported secret. That note is safe to lose.

## Cost
An agent of 0.4.0 can't replace the `custom_metadata` of a secret that Secrets Manager has written or deleted. Staged versions count in the quota, beyond the number that is kept.

## Tests
`node/tests/rules/lifetimes/stages.rs`: `labels_that_would_erase_the_stages_are_refused` and `a_staged_version_outlasts_every_writers_puts`.
