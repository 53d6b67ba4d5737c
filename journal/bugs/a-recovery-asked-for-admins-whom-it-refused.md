# A recovery asked for the signatures of admins whom its registry refused

**Symptom.** In seed 31210 of the disasters, `status` said for two simulated minutes to run `recover` with other admins' keys. The registry took those admins for none.

**Cause.** An empty registry had adopted one node's view, and with it that view's admins. Then a node with a later founding and rival admins returned, and its view became the one to keep.
The recovery compared the admins only with those from before the adoption, who were the trust root's, so it saw heirs and no rivals. But a replica judges callers by the view that it has now.

**Fix.** If other admins must sign and the present view would not obey them, `status` gives the steps for rival admins. Letting them sign instead would undo an adoption's change of admins, which a recovery must never do.

**Test.** `a_recovery_does_not_ask_for_admins_whom_the_registry_would_refuse`.
