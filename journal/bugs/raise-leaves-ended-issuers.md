# The raise left alive the issuers that an earlier `admin set` was to end

**Found by.** A model developer, from the fix that [binds papers to their admins](ended-issuer-revived.md). The changelog only advised repeating the order.

**How it showed.** In a cluster from 0.2.0, an issuer's holder copied the later list of admins into its paper. After the raise it still added a node.

**Cause.** Signatures from before format 4 don't say which admins gave them. Where enough of an earlier set stayed on, an ended paper and a later,
good one are the same bytes, so no check can tell them apart.

**Fix.** In just those clusters, the proposal of `format raise` also names the present admins again, as a set that binds. That is a second order,
which a crash or the last signer could leave out. So until it has passed, the registry admits no new node, and says to run the command again.

**Tried and dropped.** On paper: one order for both. It would be a format 4 command in a log that may yet refuse it, and go back to 0.3.0.

**Cost.** In those clusters the good issuers, and unused folders, must be made again after the raise. Nodes that have a slot go on.

**Test.** `the_raise_ends_the_issuers_that_an_earlier_admin_set_was_to_end`, and
`trust::a_raise_whose_last_signer_leaves_out_the_admins_lets_no_new_node_in`.
