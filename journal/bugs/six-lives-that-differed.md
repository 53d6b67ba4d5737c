# Six lives of secrets that differed

**Found by** the last long run of the [lives of secrets](../secret-lives.md) before 0.6.0, in 6 of 5,000 sequences. A model traced each.

| Seed | What differed | Cause | Fix |
|---|---|---|---|
| 801325 | A new description made a force-deleted secret's undeleted value `AWSPREVIOUS` | The agent gives stages to inherited versions while a note lists none. A note is also empty after its secret's own versions were destroyed | It does so only if the secret has had no version of its own |
| 801336 | A second `rollback` called the first one's correct write "perhaps lost", and exited with 3 | The first had pushed out the last version that told the old value's kind. It notes its write for that case, but did so only for secrets that have settings | It notes that whenever the old version is gone |
| 803283, 804428 | `restore --app` after a `rollback` wrote a needless version | Mended before the release, so that run probably used an older build. Each passed 25 of 25, and failed 10 of 10 with that one line undone | None needed |
| 801834, 804317 | The model expected other versions | The model was wrong. It forgot the copies of dropped versions at an expiry, and took a rolled-back secret for a new one | The model is mended |

Seed 801336 looked like a race, since it kills the command after 40 ms and failed 9 times of 12. The kill only decides whether the first run gets to write. With a later one it fails on 0.6.0 in six steps.

Both fixes use fields of the note as 0.6.0 does, so they need no format.

**Tests.** `test_a_description_gives_no_inherited_version_a_stage` and `test_a_repeated_rollback_knows_its_own_write_to_a_plain_secret`.
