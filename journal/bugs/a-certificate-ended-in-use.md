# A renewable certificate ended although it was used

**Found by** a model tester of the clients.

**How it showed.** A job ran at 15% of its lifetime, and was locked out 90% of a lifetime later.

**Cause.** A certificate lasted one lifetime from its renewal, and a use in its first quarter or half renewed nothing.

**Fix.** A renewed certificate lasts one and a half lifetimes, and says so in its subject. Renewals keep their schedule, so each use leaves a whole lifetime. The admin's own certificate keeps its exact lifetime, and is renewed at its first use.
Renewing at every start was dropped on paper: it misses a service that runs for a while and then stops, and costs each short job a renewal.

**Cost and what stays.** Format 6, and one more renewal for each certificate. An unused renewed certificate lasts half a lifetime longer, so `--expires-within` adds half while renewals are on. Otherwise `app prune` could have revived a revoked client. `ca renewals off` now ends every renewable certificate that has been used.

**Test.** `each_use_leaves_a_renewable_certificate_a_whole_lifetime`.
