# Backups and imports

Part of [the journal](../README.md), newest first. `journal/index.py` writes this page.

## Decisions
| Entry | Release | Status |
|---|---|---|
| [A backup on several threads](../a-backup-on-several-threads.md) | 0.7.0 | current |
| [Backups that only m of n can open](../backups.md) | 0.3.0 | current |

## Bugs
| Entry | Release | Status |
|---|---|---|
| [A second restore cut off a certifier in good standing](../bugs/a-second-restore-cut-off-a-certifier.md) | 0.8.0 | current |
| [A restore took any registry for a later state of its backup](../bugs/a-restore-trusted-any-registry.md) | 0.8.0 | current |
| [A restore missed a key's second dismissal](../bugs/a-restore-missed-a-second-dismissal.md) | 0.8.0 | current |
| [A restore's precaution passed for an ending](../bugs/a-precaution-passed-for-an-ending.md) | 0.8.0 | current |
| [An import replaced a twin that was made here](../bugs/an-import-replaced-a-twin.md) | 0.7.0 | current |
| [A restore gave back rights that had ended](../bugs/a-restore-gave-back-ended-rights.md) | 0.7.0 | current |
| [A restore asked only one note, and what no restore can know](../bugs/a-restore-asked-only-one-note.md) | 0.7.0 | current |
| [Versions that Vault had trimmed stayed in use without a word](../bugs/trimmed-versions-stayed-in-use.md) | 0.6.0 | current |
| [The 66th restore of one backup began above 2^53](../bugs/the-66th-restore-passed-2-to-the-53.md) | 0.6.0 | current |
| [Slow look-ups stopped backups](../bugs/slow-look-ups-stopped-backups.md) | 0.6.0 | current |
| [`restore --app` added its waits to lifetimes](../bugs/restored-tokens-outlived-their-ends.md) | 0.6.0 | current |
| [`restore --app --prune` erased what a fast clock had only hidden](../bugs/restore-went-by-a-fast-clocks-mark.md) | 0.6.0 | current |
| [`restore --app` took a drill's backup for the real cluster's](../bugs/restore-took-a-drills-backup.md) | 0.6.0 | current |
| [An erased secret came back without its tags](../bugs/restore-dropped-the-tags.md) | 0.6.0 | current |
| [A crowd of joiners used up a backup's tries](../bugs/joiners-used-up-a-backups-tries.md) | 0.6.0 | current |
| [A second import replaced a write that was made here](../bugs/import-replaced-a-write-here.md) | 0.6.0 | current |
| [A second import erased AWS's stages and description](../bugs/import-erased-the-stages.md) | 0.6.0 | current |
| [The restore of 0.5.0 disabled a live key at new nodes](../bugs/an-old-restore-disabled-a-live-key.md) | 0.6.0 | replaced by [Agents and libraries from before 0.6.0](../old-clients.md) |
| [A history that 0.5.0's command had imported was called a conflict](../bugs/an-old-commands-import-was-a-conflict.md) | 0.6.0 | current |
| [At format 5 an import's marks became retirements](../bugs/an-imports-marks-became-retirements.md) | 0.6.0 | current |
| [An import took a secret of the same second for its own copy](../bugs/an-import-took-a-twin-for-its-copy.md) | 0.6.0 | current |
| [An import took a destroyed key's numbers](../bugs/an-import-took-a-destroyed-keys-numbers.md) | 0.6.0 | current |
| [An import stopped a live key at a destroyed key's number](../bugs/an-import-stopped-at-a-destroyed-number.md) | 0.6.0 | current |
| [An import filled a destroyed secret that was made here](../bugs/an-import-filled-a-destroyed-secret.md) | 0.6.0 | current |
| [A second import stopped a key in use](../bugs/a-second-import-stopped-a-live-key.md) | 0.6.0 | current |
| [`restore --app` after a `rollback` wrote a needless version](../bugs/a-restore-undid-a-rollbacks-rounding.md) | 0.6.0 | current |
| [`restore --app` took a lifetime that ended seconds later for the backup's](../bugs/a-restore-took-a-near-end-for-the-same.md) | 0.6.0 | current |
| [A whole restore served clients that were revoked after its backup](../bugs/a-restore-revived-revoked-clients.md) | 0.6.0 | current |
| [A whole restore missed three ways of cutting a client off](../bugs/a-restore-missed-three-cut-offs.md) | 0.6.0 | current |
| [`app restore --between` freed a client that was revoked at another time](../bugs/a-restoration-by-time-freed-a-thief.md) | 0.6.0 | current |
| [The repeat of an interrupted restore disabled a key in use](../bugs/a-repeated-restore-disabled-a-live-key.md) | 0.6.0 | current |
| [A later backup of a key retired nothing](../bugs/a-later-backup-retired-nothing.md) | 0.6.0 | current |
| [A key did not match its own backup](../bugs/a-key-did-not-match-its-own-backup.md) | 0.6.0 | current |
| [A failed import left an old value current](../bugs/a-failed-import-served-an-old-value.md) | 0.6.0 | current |
| [A drill or a development copy took over real clients](../bugs/a-copy-took-real-clients.md) | 0.6.0 | current |
| [`backup --out -` succeeded, and piped no backup](../bugs/backup-to-a-dash.md) | 0.5.0 | current |
| [A second restore began below the first](../bugs/a-second-restore-began-lower.md) | 0.5.0 | current |
| [`restore --app` could never pass a name that a share had taken](../bugs/restore-stopped-at-a-shadowed-name.md) | 0.4.0 | current |
| [`restore --app` took another cluster's file, and left lifetimes](../bugs/restore-app.md) | 0.4.0 | current |
| [A restore revived a retired root's certificates, and broke renewals](../bugs/restore-and-renewals.md) | 0.4.0 | current |
| [`restore --app --prune` erased a secret whose value the backup lacked](../bugs/prune-erased-what-the-backup-lacked.md) | 0.4.0 | current |
| [`restore --app --prune` erased without asking](../bugs/prune-erased-unasked.md) | 0.4.0 | current |
| [Backups, exports and restores trusted versions from another history](../bugs/outsiders-on-another-history.md) | 0.4.0 | current |
| [`--old-is-dead` missed a cluster that was itself restored](../bugs/old-is-dead-missed-a-restored-cluster.md) | 0.4.0 | current |
| [After a restore, the old cluster could still acknowledge writes](../bugs/old-cluster-after-a-restore.md) | 0.4.0 | current |
| [An interrupted `restore --dev` became a cluster with another secret](../bugs/interrupted-restore.md) | 0.4.0 | current |
| [Backups that the present holders could not restore](../bugs/increment-after-escrow-change.md) | 0.4.0 | current |
| [`import` stored an unknown tool's wrapper as a secret](../bugs/import-of-unknown-wrappers.md) | 0.4.0 | current |
| [`import` skipped secrets, or took other teams', and exited with 0](../bugs/import-misreads.md) | 0.4.0 | current |
| [`import --vault` said nothing of a deletion that was still to come](../bugs/import-dropped-a-scheduled-deletion.md) | 0.4.0 | current |
| [A backup held the policy of one moment and the records of an earlier one](../bugs/backup-of-two-moments.md) | 0.4.0 | current |
| [A restored cluster could not dismiss the old one's certifiers](../bugs/a-restored-certifier-stayed.md) | 0.4.0 | current |
