# One group kept a person from what another gave

**Found by** two model testers on 0.7.0: one played a platform team, and one tried other systems' bug reports.

**How it showed.** With `{role}` on the groups, a token with `everyone` before `oncall` got nothing. Deleting a role locked out its group's members who had another role. One blank group refused the whole token.

**Cause.** The login ranked roles without asking whether they exist, and took an element that could be no URI for an error of the token.

**Fix.** It passes over each element that gives nothing: one that is no text or number, too long for a URI, or of a revoked app or a missing role. It falls back on those only if nothing else is left, so that the refusal still has its reason.

The same code took any error under an issuer's other name for "no name there", and skipped that name's revocations. Now only a missing claim means that. Two lists that multiply to over 8,192 names refuse the login.

**Cost.** None measured.

**Test.** `no_element_of_a_list_keeps_its_holder_from_what_another_gives`.
