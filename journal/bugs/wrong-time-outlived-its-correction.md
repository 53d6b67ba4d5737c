# What a wrong time had dated outlived `time set`

**Found by** model testers of clients' records, of the promises and of access. The keys and the backup were their leads.

| What was dated | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| A secret's versions | Every later write was dated 20 days ahead, and `rollback` wrote an old password | A version was never dated before the one that it follows | It inherits only a date that is up to 4 s ahead | node: `versions_after_a_correction_do_not_inherit_the_wrong_date` |
| A renewed certificate | The client was refused for 19 days, and could not renew | It started a day before the wrong time | Nodes and replicas ignore a renewal's start: the registry has signed it, so it has begun | server: `a_certificate_that_was_renewed_while_time_was_ahead_is_good_after_the_correction` |
| Key nodes' certificates | They had expired, no client could connect, and `status` said SAFE | A node renewed only once an hour | It also renews when cluster time has moved an hour, either way | node: `a_node_renews_its_certificate_when_cluster_time_is_set_either_way` |
| Idempotency keys | They would hold their app's allowance until the wrong time came | Keys were erased only in the order of their ends | Once both clocks have seen 15 minutes pass, a search erases the older keys whose ends are over 15 minutes away | node: `keys_that_began_while_time_was_ahead_go_once_their_app_has_seen_a_window_pass` |
| The last backup | Its age was 0 until the wrong time came | A saturating subtraction | A date in the future counts as unknown | lab: `a_backup_that_was_dated_ahead_does_not_pass_for_a_new_one` |

`time set` also took the admin's clock without a question. At a terminal it now asks before a change of over a minute.

**Rejected.** Starting a renewal at the old certificate's start: its lifetime is read back from its two dates. Rewriting dates and ends by the
size of the correction: nothing records when the error began, and an admin's wrong `time set` would then shorten good lifetimes for good. So versions
from the wrong time keep their dates. Their lifetimes [end late](lifetimes-outlived-a-correction.md). [A script's `time set`](a-script-set-a-wrong-time.md) was mended later.

**Cost.** An app with over 1,000 keys has them read once in 15 minutes, 2,000 at a sweep. Not measured. No format changes.
