# A revoked issuer's node came back with another certificate

**Found by.** A model tester of who gets in and who is kept out.

**How it showed.** While its slot stayed, as at `min_nodes`, any other certificate for its key readmitted it, even one from an issuer that `admin set`
had ended.

**Cause.** A platform with a slot skipped most checks, and only its new certificate's issuer was looked at.

**Fix.** A slot that is banned takes no new boot. The leader checks that at every format, and the log's command from format 4.

**Cost.** None.

**Test.** `trust::a_revoked_issuers_node_stays_out_whoever_certifies_it_again`.
