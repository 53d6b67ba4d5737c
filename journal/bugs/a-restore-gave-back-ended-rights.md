# A restore gave back rights that had ended

**Found by** a model, by reading the manual's warnings, and shown on the real programs.

**How it showed.** A share was stopped and a role deleted after a backup. The old registry answered the restore, which reported `knows_all_revocations`. Both clients read the secret again.

**Cause.** The restore took [a list of kinds of revocation](a-restore-missed-three-cut-offs.md) from the old registry. A right that ends by a change was on no list.

**The rule now.** A client gets what both policies give it. Taking the later policy whole would be simpler, but the old cluster may have been given up because it was broken into.

Going through each field of the policy found more than the report had:

| Came back | Now |
|---|---|
| Roles, shares, leased decrypts | Their common part |
| Mappings | Their common part, as below |
| A retired generation | Retired |
| A keeper that was removed, who could then replace every key of its CA | Removed, or narrowed |
| A longer lifetime for logins | The shorter |
| A client that was revoked under a name which was joined to its issuer's after the backup | The names are joined |
| The root's wider rights, for clients of an intermediate that was listed after the backup | That intermediate is listed as revoked |

An app's and a named CA's fields are taken apart with no `..`, so the compiler asks about each new one.
Machines, issuers, releases and delegates are not inherited, so none of their rights can return. A revoked release is not taken, since revoking the running one is how the old cluster is stopped.

**Mappings.** The first match decides, and no mapping denies, so two lists may have no exact common part.

| Option | Verdict |
|---|---|
| Keep the backup's, and say that they changed | The first prototype. The right is back, although the registry answered |
| Revoke each CA whose mappings differ | Sound, but one added mapping would stop all of a CA's clients in a disaster |
| A mapping for each pair of patterns | Exact only with a mapping that denies, which needs a format, and a place in policy files |
| Keep each mapping of either list that gives no more than both lists do | Chosen. It is exact when mappings were added, removed or narrowed, and gives less where two overlap and disagree |

A client that loses its mapping under an intermediate goes by the root's. So where another CA's mapping could give it more, the CA is revoked instead.

**A wrong first try.** The prototype paired only grants of the same right. A role that went from `read` to `list`, which includes reading, lost both. So did one that went from `manage` to `rotate`.

**Tests.** All 1,369 pairs of one-grant roles must allow just what both do. All 50,625 pairs of two-mapping lists must give no more than either. Both are beside `Policy::cut_off_as`. `a_restore_revives_no_client_that_was_revoked_after_the_backup` narrows a role on real processes.
