# A restore took any registry for a later state of its backup

**Found by** a model tester of restores and upgrades.

**How it showed.** Monday's backup was restored, and then Tuesday's with the first restore's profile. Tuesday's role and share were taken out as
"ended", and a certifier that Tuesday had cut off got Monday's grace back. The same happened with a registry on old disks. Beside witnesses that
remembered a lost revocation, the command still said `knows_all_revocations`.

**Cause.** It compared the registry's era and epoch with the backup's. A restore raises the era and a cold start leaps the epoch, from however old a state.
And the merge copied ends, renewal marks and keys from the "later" policy, so it could give rights as well as take them.

**Fix.** A backup's mark has no public numbers. It only says how a registry is related to it:

| The registry | Proof | Taken |
|---|---|---|
| Later | The same cluster, whose view has been through the mark | What both policies give |
| Restored | Its policy notes the backups that it comes from, and one is no older, on the same branch | The same |
| Any other | None | Only endings that the backup has not outdated |

A role, share or mapping ends without a trace, so the third kind can't end one. The command lists those that differ. Ends merge by the earlier, and a renewal
mark is taken only with a later ending. `Policy` and `Custody` are taken apart with no `..`.

It knows all revocations only from the first kind, and only if no order can have been lost since. Without witnesses, a cold start can't be told from a rollback of every disk to a
time after the backup, so any cold start now brings the warning. So do a recovery, a profile that remembers more, and the note of another restore.

**Also found.** A node waited for a block only after orders that change apps, so a backup's mark could be older than its mappings. The mark now covers the policy's epoch. Roots that a
restored cluster had retired were compared by number with the old cluster's, and are now compared by certificate.

**Not taken.** Ignoring an unproven registry would let in the clients that a first restore's admins have revoked. Replaying its admin log would end their roles too, but needs a second
implementation of each order. A file beside the profile could stand for the note in the policy, and would not follow the cluster to its other admins.

**Cost.** One field of format 8. A cluster that 0.7.0 restored has no note, so it is of the third kind. The warning comes more often.

**Tests.** `a_backup_takes_nothing_from_its_own_past`, the two in `kinship`, `only_witnesses_that_have_cleared_a_start_vouch_for_it`, and on real processes
`a_second_restore_takes_from_the_first_only_what_its_admins_have_ended` and `a_registry_from_old_disks_ends_no_right_of_a_backups_and_vouches_for_nothing`.
