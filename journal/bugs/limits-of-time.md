# What is left under the limits of cluster time, and why

Since [a client's clock vetoes](../a-clients-clock-vetoes.md), the first three rows and the last hold only for requests that tell no time, and for certificates and watches.

A server sees only messages and its own host's clocks. Each limit is a pair of runs that look the same to every server, and need different answers.

| Limit | One run | The other | Expected failure |
|---|---|---|---|
| Most clocks are ahead over a restart | Everything is off for a month. Secrets with a day to live must be gone | Everything restarts at once, with its clocks a month ahead. They must be there | `…a_restart_with_most_clocks_ahead_takes_time_along` |
| A hypervisor stops the replicas unnoticed | Every machine stands still for a minute, and then its wall clock is stepped. What ended in that minute must be gone | Every wall clock is stepped a minute ahead by mistake. It must be there | `…a_stop_that_no_kernel_notices_leaves_time_behind` |
| A lifetime from a wrong time ends late | Every clock is a day ahead, and a secret gets an hour. The clocks and the time are set right. It must be gone an hour later | A day later, every clock is right, and a secret gets an hour. The clocks and the time are set a day back by mistake, and mended after 10 minutes. It must be there | `…a_lifetime_that_began_while_time_was_ahead_ends_late` |
| Most clocks prolong a key node's certificate | Every clock steps a year ahead, and the clients' too. They must be able to connect | Only the servers' hosts step theirs, and a node is revoked later. Its certificate must end in two days | `…most_replicas_and_members_clocks_together_prolong_a_nodes_certificate` |
| A replica's clock crawls beside a jam | One replica's clock crawls, and another's messages are held up. What has ended must be gone | The third replica's clock races. It must be there. [More](late-votes-held-time-back.md) | `…a_replica_whose_clock_crawls_is_slow_to_know_a_late_vote` |
| An app creates again what it finds expired | The secret has ended | It is hidden by a wrong time, as in the first row | |

Until the mistake is mended, the third pair are one run to every party, admins and writers too. An end can so be moved only if it can be moved back. We built the fix without that, and [undid it](lifetimes-outlived-a-correction.md).

In the first two, 503 would be right for both runs. But it would then be the answer after every long outage and every step of the clocks, until the admins came.
A cluster must restart unattended, so we go by the likelier run, and erase nothing by it. One client's clock must not decide for other apps.

**Thought through, and not built.**
- Where only the replicas were stopped, the key nodes' monotonic clocks have run on, and could bear out the step of the wall clocks. But all of their hosts may be hostile. With that rule,
  they could turn any step of the replicas' clocks into a leap ahead. Nor would it help until the wall clocks were stepped.
- The registry could note its last leap, and the correction could be taken off every lifetime since then. But hosts can also make the error grow by speeding their clocks up, with no leap.
  A right `time set` would then shorten good lifetimes for good, and so let servers' clocks erase.
- A writer's `Date` would place its lifetime exactly, if each record kept a second end. That changes the records in every index and block, helps no writer without `Date`,
  and lets a writer whose clock is behind end its own secret early.
