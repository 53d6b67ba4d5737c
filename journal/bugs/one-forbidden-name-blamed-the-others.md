# One forbidden name blamed the others

**Found by** a model that checked the trail against `BatchGetSecretValue`. Each allowed name had a `forbidden` record beside its `ok`.

**Cause.** A read of several names fails whole, and the node recorded each name as forbidden. The agent then read the allowed ones again.

**Fix.** The node records the names that the role forbids. If it forbids none, as for a revoked client, it records them all. Having the agent ask in two steps would have cost a round trip, and left every other client's records false.

**Cost.** None. **Test.** `a_read_that_one_name_fails_calls_no_other_forbidden`.
