# A first log refused a revocation

**Symptom.** In seed 2709 of the disasters, on 97bbead8, damage cut the only replica's log back to before the genesis. An admin then revoked a client, and was told to check the name of its app.

**Cause.** A registry takes revocations in unknown apps once a recovery is due. The nodes refused this one for its secret, which takes no objection, so its log did not know that.

**Options.** The log could take unknown apps before any genesis, but a typing error in a new cluster would then say "Done". The replica's genesis file tells the two apart, but is no part of the log.

**Fix.** A replica whose file contradicts its log holds a client's revocation back. It says to begin `kedge recover`, after which the order is taken. No node serves meanwhile.

**Test.** `a_first_log_does_not_refuse_to_revoke_a_client_whose_app_it_lacks`.
