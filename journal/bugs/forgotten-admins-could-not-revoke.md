# New admins could not revoke on a registry that had forgotten them

**Found by** a model tester of recoveries, by reading.

**How it showed.** The registry went back to before an `admin set`. Former admins could revoke there, and the present ones only once their `recover` had adopted a view. So a stolen client could be served for a moment when it ended.

**Cause.** Only `recover` was judged by the line of admins that its signer brings.

**Fix.** While the registry is on probation or closed, a revocation is too. The recovery keeps it if the admins whom it adopts include that signer, or have named that signer's set.

**What failed.** At first it kept only the former. Where no node knew of the new admins either, their revocation was taken and then dropped. The simulator found that in 3 of 250 seeds.

**What I rejected.** Taking it at any time. An `admin set` that was signed and then withdrawn would give each of its keys that right for good.

**Cost.** Format 4.

**Test.** `new_admins_revoke_on_a_registry_that_has_forgotten_them_until_the_nodes_bear_it_out` in `registry/tests/rules/branches.rs`.
