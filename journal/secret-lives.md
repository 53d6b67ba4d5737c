# A model of a secret, and what it found

A model that wrote none of the fixes wrote [the test](evidence/secret-lives.md) from the manual and the promises. It had read the known bugs' one-line summaries, but not their sequences.

## On 0.5.0 (15fab2f7)

Of seeds 0 to 249, 127 differed. These seeds show bugs that testers had listed; the matching is model-labelled. Each passes on 14650ae0.

| Seed | Bug |
|---|---|
| 296 | A destroyed password is still read, since a rotation had copied it |
| 6 | A caching agent serves the old value after a write that was repeated at it |
| 9 | A pending put ends a lifetime |
| 25 | `destroy` of a kept delete does nothing |
| 29 | A pending put passes after the current version was destroyed |
| 94 | A secret that is made again is born deleted |
| 152 | A binary secret comes back as text |
| 142 | `rollback` undoes a write from before its time. This depends on timing |
| 164 | `import --overwrite` erases AWS's description |
| 354 | `undelete` of one version of a kept delete opens the others |
| 12996 | An import replaces a write that was made here |
| 2227 | With one version kept, `previous` gives the pending value |

The first ten came from running the seeds in order. The last two came from 14 seeds that were picked from 20,000 for having the steps in question.
A sequence ends at its first difference, so common bugs hide rare ones. Nothing here can show the listed bugs that take wrong clocks or an older agent.

## On the fixed code

About 2,500 fresh sequences ran on 14650ae0 (from seeds 100000, 200000, 300000 and 400000), after about 1,700 on earlier commits while the model grew. The aim was 5,000, but the machine was shared and time ran out. The run was not clean: 49 differed.
With the later fixes and corrections of the model, 16 of those still did: 13 for the first row below, one for the third, one for the import, and one for the known binary secret whose name has expired.

| Sequence | What happened | State |
|---|---|---|
| `source_put a 1; mark 1; import_history; rollback` | Exit 0, and the imported secret stays, since it has Vault's dates. It can also "restore" a version that was never current here | Open |
| `versions 2; aws_create a same binary; mark 1; put a; put a same; rollback` | Exit 0, and the secret stays text | Open |
| `put a; aws_put a AWSCURRENT blue; kv_limit a 1; kv_put a; kv_put a` | `AWSPREVIOUS` gives the version two back | Open |
| A secret made here and in Vault in one second, and then `import --history --overwrite` | The import took equal dates as proof of a copy, and replaced it | Fixed, unless all its values here are destroyed |
| `put a same; put a same; aws_put a AWSPENDING; put a; kv_destroy a 2` | Copies were matched by bytes, so the wrong versions were destroyed | Fixed |
| `put a 9000; aws_delete a; put a 5000` | The lifetime passed, and would have erased restorable versions early | Fixed |
| `kv_put a; aws_tag a; kv_delete a 0; put a 9000` | Refused as marked for deletion | Fixed for a tag. It is still refused if `CreateSecret` made the secret, as the manual now says |
| `put a 5000; backup; aws_delete a; restore` | The fix of those two made the whole restore stop with 4 | Fixed |
| `keep; put a; delete a; aws_create a empty; put a 9000` | Refused as marked for deletion | Fixed |
| `keep; put a; delete a; aws_create a empty; kv_undelete a 0; put a` | No `AWSPREVIOUS` | Fixed |
| `kv_limit a 10`, ten puts, `quota 1500; put b` | 429, for another secret's old versions | Open. The manual now says so, and the model follows it, so its test is a direct one |

Those that were open then have since been fixed.

## The later long runs

| Seeds | Code | Differed |
|---|---|---|
| About 1,400 from 600000 | Before blocks [recorded the past](bugs/rollback-guessed-which-versions-were-deleted.md) | 5: three for `previous`, one rollback, one refused `DeleteSecret` |
| 5,000 from 610000 | With that | 11, of eight kinds. One was that fix's own |
| About 1,100 from 620000 | With those mended | 1, an import's [twin](bugs/an-import-took-a-twin-for-its-copy.md) |
| About 2,000 from 640000 | With that mended | 1, a [refused lifetime](bugs/vaults-delete-barred-a-lifetime.md) |
| 3,000 from 700000 | With that mended | 1, a [needless version](bugs/a-restore-undid-a-rollbacks-rounding.md) |
| 750 from 710000, picked for a tight quota and AWS's puts | With that and [the labels](bugs/labels-refused-a-put-under-a-lowered-quota.md) mended | 1, where the model was wrong: after an heir's expiry it forgot which kept version was the previous one. It now demands that one |

Each kind has its file in `bugs/`. Most came once in 5,000, so one clean run of that length does not show that none is left.
The model only got stricter meanwhile. A rollback must hide just what was hidden, and give a value its own end. Neither Vault's delete nor another secret's `max_versions` may get a put refused.

## Where the model was widened

Its first draft allowed only one answer in these places, where the manual was silent or has since been mended:

- AWS's interface shows a secret as deleted after Vault's delete of its newest version, and `RestoreSecret` opens that.
- `undelete` of an older version opens it in a deleted secret.
- `rollback` may open the versions that could be read at its time.
- Erasing a hidden secret gives watchers a second delete.
- Vault's metadata gives the app's number as `max_versions` once versions have left.
- A write of the field `value` that races another may choose its kind by the history from before that other. A raced `delete` may name only a copy of the newest version.

Following a set of possible states, with a branch at each open choice, kept the rules short, and made races cheap: they are the same rules in both orders. Shrinking is slow, since each try waits for its marks and expiries again.
