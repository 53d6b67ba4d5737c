# Three ways in which room was miscounted

**Found by** model testers of the store and of backups.

| How it showed | Cause | Fix |
|---|---|---|
| A put was refused with current values at a third of the quota, although default versions "never get a put refused" | Only the secret that was written gave up versions | A put that does not fit is judged again without the versions that nobody asked for, of which at most three quarters of the quota are excused |
| One app filled the disks while it counted as tiny, and others were refused | Its share went by the quota's count, in which the previous value is free | The share goes by every stored byte |
| A repeat kept its 429 after the quota was raised | The refusal was stored under the `Idempotency-Key` | It is not, as for full disks |

Dropping other secrets' versions would also have mended the first, but it would take away a history that nobody had touched, just when a rollback may need it.

**Cost.** An app at its quota may keep three quarters of it again in old versions.

**Tests.** `quotas::other_secrets_old_versions_get_no_put_refused_and_current_values_still_do`, `quotas::previous_values_count_in_an_apps_share_of_the_disks` and
`lifetimes::a_repeat_of_a_write_that_the_quota_refused_passes_once_there_is_room`.
