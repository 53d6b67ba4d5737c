# The signatures of a lapsed proposal still allowed its release

**Found by.** A model developer, while fixing [withdrawn proposals](withdrawn-proposals.md). It was left as an expected failure.

**How it showed.** A proposal for a release has two parts: the paper that servers boot with, and an order. Its last signer could take the paper out,
add a signature, and run that release, although the order had lapsed.

**Cause.** Papers must be good while the registry is down, so nothing asked whether their order had passed.

**Fix.** From format 4 the paper of such a proposal says that it awaits its order. It counts only with the registry's signature, which the command
fetches once the order has passed, and which is checked offline like the rest. No admin signs a proposal that has an order and a paper without that
mark. `release allow --offline` has no order, and so can't lapse, and `proposal show` says so.

Machines need no such change. A proposal for a key node or an issuer has no order, and ends only by `withdraw` or `admin set`. A replica's paper gives
nothing without the root, which the registry hands out only once the order has passed.

**Tried and dropped.** On paper: have the registry admit only releases that it lists. A replica gets its sealing key before any registry is asked,
and a registry with an old or empty log would turn away the very servers that must bring it up to date.

**Cost.** Format 4. One more call in `release allow`, and one more signature to check at each link. Not measured.

**Test.** `papers::a_release_that_was_proposed_with_an_order_runs_only_once_that_has_passed`, and on processes
`the_signatures_of_a_proposal_whose_order_has_not_passed_run_no_release`.
