# A withdrawal said "Done" in vain, or cut off nodes that served

**Found by.** A model tester who tried to break the fixes for withdrawn proposals and ended issuers.

**How it showed.** Withdrawing an escrow that had been carried out said "Done". One that was withdrawn in time could not be proposed again.
Withdrawing a lapsed proposal for an issuer revoked the issuer that had been made again with that key, and its nodes.

**Cause.** An escrow was named by a hash with no nonce, which no record has. Nodes and issuers were revoked with no look at the cluster.

**Fix.** The command and the registry refuse to withdraw an escrow that was carried out. From format 4 an escrow has a nonce, and the era, so that a
recovery that loses a withdrawal also ends the proposal. A node or an issuer that is in the cluster is not revoked by a withdrawal.

**Cost.** A field of format 4.

**Test.** `a_withdrawal_cuts_off_no_node_that_serves_and_lets_an_escrow_be_proposed_again` in `kedge/tests/custody.rs`, and
`trust::an_escrow_that_was_carried_out_cannot_be_withdrawn_and_one_from_another_era_is_refused`.
