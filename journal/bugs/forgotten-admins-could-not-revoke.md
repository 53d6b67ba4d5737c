# New admins can't revoke on a registry that has forgotten them

**Found by** a model tester of recoveries, by reading.

**How it showed.** The registry went back to before an `admin set`. Former admins could revoke there, and the present ones only once their `recover` had adopted a view. So a stolen client could be served for a moment when it ended.

**Cause.** Only `recover` is judged by the line of admins that its signers bring, and it takes their threshold.

**A fix that was undone** (e12d6fe8). While the registry was on probation or closed, one such admin's revocation counted too. The simulator then found that a recovery dropped it where no node knew of those admins either, so it was kept.

**Why it was undone.** A model tester had an `admin set` given up by an accepted loss. At any later power cycle, while the replicas were up before the nodes, its admin could revoke an app, and that stood. Until it hears a key node, a registry
can't tell admins whom it has forgotten from ones who never took office. The wait for `recover` is the milder fault.

**Fix.** With [foundings](../foundings.md) the registry can tell the two apart: admins whom a loss gave up were named under an earlier founding than its own. So one heir's revocation counts again. An empty registry knows no founding, but its recovery repeats only what the resulting admins had signed.

**Tests.** `new_admins_revoke_on_a_registry_that_has_forgotten_them` in `registry/tests/rules/branches.rs`, and `it_neither_revokes_nor_restores_on_a_registry_that_has_restarted` in `given_up.rs` there.
