# A restore's precaution passed for an ending

**Found by** a model tester of restores, in the fix for [a restore that trusted any registry](a-restore-trusted-any-registry.md).

**How it showed.** Monday's backup was restored by mistake, and then Tuesday's with that cluster's profile. Tuesday's clients were refused, although nobody had ended anything.

**Cause.** The first restore wrote what it did for want of Tuesday's rights as if admins had just ordered it.

| It had | The second took that for |
|---|---|
| Revoked a CA of whose keys or mappings nothing was left | A later revocation |
| Given the keys that both lists had the later list's date | A later list, without Tuesday's new root |
| Kept Monday's retirement of a generation, which had no date | An ending that Tuesday had not outdated |

**Fix.** A restore notes which CAs it has barred, and which keys it has left out. The next one first undoes both, and then weighs the old cluster's listing against its own backup. Any later order on that CA ends the note. Retirements and their undoing have dates.

A test of all 1,728 histories of three orders compares the two restores with a direct one. It found a hole in the other direction: if Monday had the CA revoked, a key that was withdrawn after Tuesday came back. That is mended, and so is a revocation that was undone and repeated.

A second model tester then broke this form on real processes:

| Find | Fix |
|---|---|
| A keeper published the restored cluster's own keys, to withdraw one that only Tuesday had. That changed nothing, so the key came back | A restored cluster notes each keeper's first word, and a restore dates the keys by it. That also holds if the old cluster never answered |
| A client that was revoked, restored and revoked again came back | A restore takes the later date of a revocation that it has already |
| `ca revoke NAME` refused a barred CA, so admins could not make that a revocation | It takes the name, and the second restore lists each CA that it trusts again |
| A CA that was barred for its keys lost the narrowing of its mappings | Any barred listing of a later cluster counts whole |
| A restore that had retired its only generation could not undo that | `secret restore` takes the newest too |

A third found that "any barred listing counts whole" went too far. The old cluster had gone back to a stolen root, which Tuesday's backup had replaced. Its listing was later than Monday's, and so passed for later than Tuesday's: the second restore dropped the new root, and `ca restore` let the thief in. Now a barred listing that is dated before the backup's does not count as later. A CA without a name has no date, so its barred mappings still count whole.

| Not taken | Because |
|---|---|
| Giving a precaution the backup's date | Tuesday would outdate it, and a key that was withdrawn on Wednesday would come back |
| Not raising the keys' date | The same, and a keeper's held copy could bring those keys back |
| Keeping the old cluster's whole policy in the new one | It would double the view for good |

**What is left.** The first restore can't pass on the end of a mapping, or of a CA's key, if its own backup lacked that mapping or that CA. The second says that it can't know all. The two `known_issue_two_restores_bring_back_…` show it.

An old copy can also be a keeper's first word, and its later ones then leave no trace: the case `an_old_copy_uses_up_a_keepers_first_word`. Two fixes were weighed by reading, and not built. Waiting for a newer copy would let each repeat of `--follow` change the view. Dating the keys by the publication would make an old copy, in a cluster that had gone back, outdate a newer backup.

**Cost.** Three fields and one change of format 8. A retirement from before the raise has no date, and is always taken.

**Tests.** `policy::later::twice`, `a_barred_listing_does_not_replace_a_backups_newer_one`, and `a_retirement_and_its_undoing_are_dated`.
