# A team's file changed another team's clients

**Found by** a model tester that played a platform team on 0.7.0. Its 3,348 random plans had missed all three ways.

**How it showed.**
1. The shop's file repeated a choice with `{app}`, and put it first. It moved past billing's mapping, and billing's confined intern overwrote a password. The plan said that billing's mapping stayed as it was.
2. While billing was revoked, the shop's file mapped billing's namespace to the shop. Once restored, billing's pods read the shop's secrets under their own names.
3. The same happened if billing was created while that proposal waited.

**Cause.** A repeated mapping was placed like one of the team's own, and choices were spared every check. "Other apps" meant those that existed and were not revoked when the file was read.

**Fix.**
- A repeated mapping is never placed. It only bounds where the team's earlier ones go, and a file that would need it moved is refused.
- Every app that is not destroyed counts as another team's.
- From format 8, an order's basis has the existing apps whose clients its new mappings would take from an `{app}` mapping. An unrelated new app ends no proposal.
- The plan names those apps, and the mapping to which a removed one's clients would fall.

Looking for the same mistake found two more. If the only other app was revoked, a team's file passed for the whole list, and dropped that app's mappings. And a team's mapping for an intermediate CA could take clients from another team's mapping for its root.

**Options for a file that leaves out only revoked apps,** as every export does:

| Option | Verdict |
|---|---|
| Always the whole list, as before | The bug |
| Always a team's | An edited export could no longer change an `{app}` mapping, and a removal would do nothing |
| Export revoked apps too | Applied to another cluster, it would create them |
| The whole list if no team could have written it. Otherwise refuse if the two readings differ | Built |

**Cost.** In a cluster with a revoked app, an edited export that only removes or moves an `{app}` mapping is refused, and so is one that puts a wide mapping before it. A file with no apps does those. At format 7 a new app still ends no proposal, though `proposal show` names it.

**Tests.** `no_teams_list_changes_what_decides_for_another_apps_client` tries 5,000 random files with choices and repeats. Also `a_revoked_app_keeps_its_clients_until_it_is_destroyed`, `an_intermediates_list_takes_no_client_from_its_roots` and `a_proposal_takes_no_client_of_an_app_that_was_made_while_it_waited`.
