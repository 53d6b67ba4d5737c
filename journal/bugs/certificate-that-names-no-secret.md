# A client whose certificate named no master secret got keys of a second

**Found by.** A model developer, as what was left of [an earlier fix](a-certificate-from-before-the-genesis.md). The project's records admitted the same for a user's own CA.

**How it showed.** A profile that had never reached the registry issued a certificate offline. Its client derived a key. Every folder went back to
before the first start, and the client got another key.

**Cause.** After that rollback the servers are a cluster that starts for the first time. Only the client can know better, and it kept nothing.

**Fix.** The library, and so the command and the agent, notes the first secret's hash in `secret-….pin` beside its profile, unless its certificate
names one. It offers that hash in each TLS hello, and a node holds it to it as to a certificate's. That covers a user's own CA too.

A client that keeps nothing can't be told from its first day, so whatever serves it then serves it after the rollback. The offline certificate
therefore names a mark in place of the hash, and derives nothing without a pin. It still reads and writes. `app issue --renew` gives it the hash.

What stays: a user's own CA's client that speaks plain HTTP, or can't write its profile's folder. Refusing those would refuse most such clients. The
file that `ca add` leaves still guards them, and a URI may end in `?secret=HASH`, or the pin may be shipped with the profile.

**What the first fix got wrong.** A model tester found four things. A pin was ignored once the certificate named a secret, so `app issue --renew` after the rollback let the
client through: now both must hold, and that command reads the pin too. A client that started before its cluster was forbidden keys until its pin had come: now
its requests wait for that. An online renewal dropped the pin. And so did a running client whose files were replaced: now it keeps the secret that it knew, and writes it again.

**Tried and dropped.** Refusing to issue: certificates may be made before the first start, and a fault test does so. On paper: accepting it only if it
is younger than the genesis, which rests on hosts' clocks, and serves no certificate from before the first start.

**Cost.** One more handshake, the first time that such a profile is used. Nodes of earlier releases ignore the pin, and refuse the marked certificate. Their clients derive nothing with it, so an offline folder needs `genesis-….pem`.

**Test.** `a_certificate_that_names_no_secret_gets_no_keys_of_a_second`, and `a_client_that_starts_before_its_cluster_is_never_forbidden_a_key`.
