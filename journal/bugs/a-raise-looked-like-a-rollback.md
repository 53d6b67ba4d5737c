# After a raise, a returning node took the registry for rolled back

**Found by** ordinary seed 4004603, one of 6,000. A fix since 0.5.0 had caused it.

**How it showed.** A client was revoked twice before format 6. A node that had saved its view between the two came back after the raise and one more revocation. It refused for good, as `RegistryRolledBack`, in a healthy cluster.

**Cause.** A node merges its saved revocations into a new view, and objects if that changes anything. From format 6 an entry also keeps the first time at which it was revoked. Before that a repeat overwrote it, so the old view had an earlier time to add.

**Fix.** A table that kept no such times adds none to an entry that is as new.

**The same mistake elsewhere.** Any new field that the merge touches can do this. So the test draws revocations, restorations and dismissals around a raise, and merges every view into all later ones. It found no other. Its first form passed without the fix, since restorations were so frequent that no entry lived long enough.

**Cost.** None.

**Test.** `every_view_keeps_the_revocations_of_all_before_it_also_across_a_raise`.
