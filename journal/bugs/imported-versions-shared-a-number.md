# An imported version that was destroyed had the next one's version

## Symptom
After `import --history`, `history` listed one version twice, and `get --version` of the destroyed one printed the next password.
A model found it, as a tester, on 0.5.0.

## Cause
A version is an effect's, and only a revision with a value got an effect.

## Fix
Each revision takes a version. Versions have no gaps, so one without a value takes an effect that erases the empty name, which no secret has.
An effect with the whole record for each would have made a block of about 20 MB from 1,000 destroyed versions.

## Cost
About 15 bytes for each such version. What 0.5.0 has imported keeps its versions.

## Tests
`node/tests/rules/lifetimes/restores.rs`: `an_import_shows_nothing_until_its_last_write_and_gives_each_revision_a_version`.
