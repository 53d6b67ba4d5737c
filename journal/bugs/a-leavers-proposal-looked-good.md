# The proposal of an admin who had left looked good

**Found by** a model tester that played a platform team on 0.7.0.

**How it showed.** `proposal show` asked for one more signature. Each admin who signed was told to have more sign, and no signature was saved.

**Cause.** The command counted signers among the admins of the day when the proposal was made. The registry counts them among today's.

**Fix.** `show` and `sign` address an order to the present admins, if those follow from its own. So the count is right, signatures are saved, and a new admin can sign.
Ending such proposals would also have been true, but the registry does carry them out.

**Cost.** One more request for the status.

**Test.** `a_proposal_of_an_admin_who_has_left_asks_for_the_signatures_that_carry_it_out`.
