# The agent's caches had no upper bound

**Found by** a model tester of the project's own records.

**How it showed.** `--cache-keys 999999999` was taken, and would have put a revocation off for 31 years.

**Cause.** Any 32-bit number passed.

**Fix.** Both caches take a day at most. They stay off by default: each saves a request for a repeated derive or read, and the first delays a revocation and the second gives old values. The gain was not measured.

**Cost.** An agent that was started with more no longer starts, and says why.

**Test.** `an_agents_caches_and_watches_follow_its_certificate_into_another_app`.
