# A whole restore missed three ways of cutting a client off

**Found by** a model, as a tester of [the first fix](a-restore-revived-revoked-clients.md). Each time the client was served again, and the command said that it knew all revocations.

| Since the backup | Cause | Fix |
|---|---|---|
| An app was made and revoked. After the restore it was made again | Only the backup's apps were compared | It comes back empty and revoked. If it was destroyed, its clients are named as in doubt |
| In a restored cluster, a certifier was dismissed for the second time | That changed only the list of upheld certifiers, which was not compared | It is compared |
| A client was revoked, and pruned under fast clocks | Its entry was gone, and the time through which entries have lapsed was not taken | It is taken, as in a recovery, and listed |

**Cost.** Such an app needs `app restore`, not `app create`. No order undoes a prune, so one under fast clocks bars short certificates in the new cluster as it did in the old. A restore without the old admin's profile takes none of this.

**Tests.** `an_app_that_is_newer_than_the_backup_stays_revoked`, `an_upheld_certifier_that_was_dismissed_again_stays_so` and `a_client_that_was_pruned_since_the_backup_stays_out`, beside `Policy::cut_off_as`.
