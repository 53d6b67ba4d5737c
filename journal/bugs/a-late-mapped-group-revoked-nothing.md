# A revocation in a group that was mapped late ended nothing

**Found by** a model tester of [the fix for groups](a-revoked-person-kept-another-groups-certificate.md).

**How it showed.** A person had 101 groups. After their login the 91st got a mapping, and they were revoked in it. Their token for Vault's port went on.

**Cause.** To save bytes, a certificate or token named groups without a mapping only up to 64 in all.

**Fix.** It names all, up to 1,024.

**Cost.** 11 bytes for each further group, which is less than the issuer's own token spends on it.

**Test.** `test_a_revoked_person_loses_what_they_have_through_a_thousand_groups`, now also with one group mapped at the login.
