# A revoked person kept a certificate from another group

**Found by** a model that reviewed what 0.7.0 had listed as limits.

**How it showed.** `app revoke` said "Done" for a person's URI in one group. The certificate that they had through another worked until it ended.

**Cause.** A login checked all of its token's URIs, but its certificate had only one.

| Option | Verdict |
|---|---|
| Try the other groups' mappings at each request | It can't list the groups of a `*` or `{role}`, and would take two pods of one name for one client |
| Revoke the URI with its list's segment left open | A revocation does not know which claim is a list, and earlier ones would lack it |
| Put the other URIs' ids into the certificate | Built |

**Fix.** A certificate or a token for Vault's port has those ids, and each request checks them. It has every one that a mapping matches, up to 1,024, and others up to 64. They include the names under the issuer's other listings.

The lives of rights had the same rule in their model, and held a list's token to no plan while it spanned two apps. They now do. That needed a line in the plan for a mapping that can give a list a second app.

**Cost.** 11 bytes for each group in a person's certificate or token, and a look-up for each at a request. Clients without a list pay nothing. At format 7, tokens for Vault's port have no ids, and a sequencer does not see them.

**Tests.** `a_revoked_client_does_not_come_back_by_another_element_of_a_list`, `test_a_revoked_person_loses_what_they_have_through_a_thousand_groups` and `test_a_plan_names_the_mapping_that_gives_a_list_a_second_app`.
