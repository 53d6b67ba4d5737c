# Servers' clocks and an unrelated write erased live secrets

**Found by** a model tester who began from the project's own records.

**How it showed.** Every server booted 2 h ahead, and one plain `PUT` erased 301 of 800 live secrets. An idempotency key went the same way, and
its write applied twice. Near its quota, an app lost 40 of 90 even though it sent `Date`.

**Cause.** To bound memory, two rules erased by cluster time alone: all but the newest records of an app whose writer told no time, and the oldest
when room was short.

**Fix.** Both now need a writer's clock that has passed the end. Memory is bounded by refusal instead: no new lifetime once an app's expired secrets
exceed its quota, and no new key at the existing limit. Both errors name the `Date` header.

A put over a secret that had wrongly expired also erased its history. It now keeps it, if the writer's clock is well before the end.

**Cost.** An app that never sends `Date` keeps its expired secrets, up to about twice its quota, and all its keys. Then it is refused until one write tells the time.
No format changes.

**Tests.** Node: `lifetimes::a_plain_write_erases_no_key_and_no_secret_however_many_apps_share_the_cluster`,
`expired_secrets_free_their_quota_and_give_way_oldest_first_by_their_writers_clock`, `a_put_neither_erases_nor_shows_a_value_whose_end_its_writer_disputes`,
`writers_that_tell_no_time_erase_nothing_and_get_no_more_lifetimes_once_the_room_is_used`.
