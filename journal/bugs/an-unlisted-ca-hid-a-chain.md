# An unlisted CA hid that two listed ones share clients

**Found by** a model tester of the fixes to teams' files.

**How it showed.** A root and an issuing CA were listed, and the CA between them was not.
1. The shop's file for the issuing CA took billing's client from the root's list. The plan showed no loss.
2. `ca revoke` of the root said "Done", and its clients went on through the issuing CA.
3. With two tiers, the shop's proposal for the intermediate waited while billing's for the root passed. Then it passed too, and took billing's job.

**Cause.** A node lets the nearest listed CA of the whole chain decide. The registry asked only whether one listed certificate had signed another, and took "no" for "unrelated".
It missed three listed tiers too. And a proposal rested on its own CA's list, with [one](a-teams-file-changed-anothers-clients.md) [patch](a-waiting-file-took-clients-by-an-intermediate.md) for each find.

**Fix.** One type says how listed CAs are related, for teams' files, plans, bases and `ca revoke`. It follows issuers through all listed and revoked certificates.
Where that ends at an issuer that it has not seen, the CA may be under any other. Only a path length under 2, or the same unseen issuer above both, rules that out.
From format 8, an order for a CA's mappings rests on the lists of all CAs that may be above or under it. Its plan also names the mappings under it that come first.

A second tester then added the issuing CA to another CA's bundle, after the root's revocation. No mapping was new, so the plan was silent, and the clients came back.
An order or a keeper is now refused a bundle's first CA that may be under a revoked one, and a plan counts every mapping as new once the roots differ. That tester also took
clients that fall past an intermediate's `{app}`, since their segment is no app's name. A team's file now goes by what that list gives, and not by what it matches.

| Not taken | Because |
|---|---|
| Nodes refuse a chain that a revoked root has signed | A client need not show that part, and `--only` is meant to spare it |
| Take self-signed roots for related too | A cross-signature can make them so, but then every `ca revoke` would need `--only` |
| Refuse to add a CA that only may be under a revoked one | After one revocation no issuing CA could ever be added without its root. The plan names the revoked CA instead |

**Cost.** Beside a CA whose issuer is not listed, `ca revoke` of most others needs `--only`. Teams on related CAs end each other's waiting proposals, as on one CA.

**Tests.** `a_ca_may_be_under_another_unless_their_certificates_rule_that_out`, `an_intermediates_list_takes_no_client_from_its_roots`, `no_bundle_gains_a_ca_that_may_be_under_a_revoked_one`, `nor_one_that_falls_past_its_mapping_with_app` and `a_proposal_ends_once_a_ca_above_or_under_its_own_has_other_mappings`.
