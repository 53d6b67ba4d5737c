# A wider mapping let a revoked root's clients in, and its plan did not say so

**Found by** seed 420138 of [the check of rights](../rights-lives.md).

**How it showed.** A root was revoked with `--only`, which spared a listed intermediate. A later proposal gave that intermediate a wider mapping. Clients that only the root's mappings had matched came back. The plan showed the mapping, and no revocation.

**Cause.** A plan compared the CA's mappings only with those of trusted CAs.

**Options.** Refusing the order would freeze the spared CA's mappings for good, although `--only` is how a root is retired in favour of its intermediates. The admins did sign that mapping. So the plan now says, for each new mapping, which revoked CA's clients it may let in.

**Cost.** No format, since the log has no part in a preview. It sees only a CA with the revoked one's key, or directly under it.

**Test.** `the_plan_of_a_wider_mapping_names_the_revoked_root`.
