# A certificate from before the genesis could get keys of two secrets

**Found by** the model tester who checked the promises.

**How it showed.** A client was certified before any key node had started. Every host then put back a copy of its folder from that time, the nodes made a second secret, and the client got another key.

**Cause.** To the servers that is a first start, so only the client's certificate can tell, by naming the secret's hash. One from before the genesis named none, and the command only advised renewing it.

**Fix.** Neither the command nor the registry issues a certificate until there is a secret to name.

**Cost.** `app issue` must come after the first start, and a profile must have reached the registry once since.

**Test.** `no_certificate_is_issued_before_there_is_a_master_secret` in `kedge/tests/forgetting.rs`.
