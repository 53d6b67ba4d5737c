# A second restore cut off a certifier in good standing

**Found by** a model tester of restores and upgrades.

**How it showed.** A certifier was removed and added again. One restore kept its clients. A second, with the first one's profile, gave them all 403.

**Cause.** The merge asked whether the later cluster had the key as a delegate. A restored cluster has no delegates, and keeps certifiers in a list of its own.

**Fix.** It asks both policies the question that decides a client's access, `stands_by`, and takes the earlier of their ends.

**Cost.** None.

**Test.** `a_certifiers_clients_get_just_what_both_the_backup_and_its_future_give` tries every history of three orders before a backup and three after it, with and without a restore between.
