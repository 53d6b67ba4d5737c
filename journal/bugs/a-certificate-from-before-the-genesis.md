# A certificate from before the genesis could get keys of two secrets

**Found by** the model tester who checked the promises.

**How it showed.** A client was certified before any key node had started. Every host then put back a copy of its folder from that time, the nodes made a second secret, and the client got another key.

**Cause.** To the servers that is a first start, so only the client's certificate can tell, by naming the secret's hash. One from before the genesis named none, and the command only advised renewing it.

**Fix.** While the registry has no secret to name, neither it nor the command issues a certificate.

**What stays open.** A profile with `client-ca.key` that has never reached the registry still issues, and warns. The first fix refused that too. But issuing offline is documented, and an older fault test, which must keep passing,
makes its certificate before any server starts. A full fix needs another way to bring the secret's hash to an offline CA.
`known_issue_a_profile_that_never_reached_the_registry_issues_for_any_secret` shows it.

**Cost.** Where the registry runs, `app issue` must come after the key nodes' first start.

**Test.** `no_certificate_is_issued_before_there_is_a_master_secret` in `kedge/tests/forgetting.rs`.
