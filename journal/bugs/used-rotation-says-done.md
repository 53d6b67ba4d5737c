# A used proposal for a rotation said "Done" again

**Found by.** A model tester of the operator's tools.

**How it showed.** After `node revoke`, an admin signed the file of an earlier `secret rotate`. It said that generation 1 was the newest, and that it had changed something. The revoked node knew that generation.

**Cause.** The command waited for a rotation, and returned, before its test for an order that was carried out earlier.

**Fix.** That test comes first. It also covers an earlier rotation that is still pending, once anything else has changed, since its seed may be older than a revocation.

**Cost.** None.

**Test.** `a_used_proposal_claims_no_second_rotation`.
