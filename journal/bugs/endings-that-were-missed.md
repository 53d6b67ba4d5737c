# Three endings were missed

**Found by** model testers of revocations.

**How it showed.** A recovery did not take another history's `ca renewals off` if an `on` had followed, nor its `delegate remove` of an admin in office. A restored cluster refused `delegate remove` for a certifier that was named after the backup. A withdrawn proposal for a node, an issuer or an offline release could be signed with exit 0.

**Cause.** The view kept only the last word on renewals, and the merge looked only at keys that had lost every app. Only a known key could be dismissed. Those proposals have no order to ask the registry about.

**Fix.** The view also keeps the last `off`, and the merge takes each app's end. A cluster that lists an earlier cluster's CA disowns any key, and the command exits with 3 if it knows no duty of it. `proposal show` and `sign` look whether the papers are revoked, and JSON has `ended`.

**Cost and what stays.** Format 6. Without the registry, papers are still made.

**Test.** `a_recovery_keeps_an_ending_that_is_not_the_last_word_or_not_of_every_app`, `a_restored_cluster_disowns_a_certifier_that_it_never_knew` and `an_earlier_copy_of_a_withdrawn_proposal_is_refused`.
