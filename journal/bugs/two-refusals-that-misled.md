# Two refusals that misled

**Found by** a model that tested the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| After the raise, a deploy job's `app issue` of 0.7.0 said that no replica answered | That command asks for the status, and counts on a refusal. From format 8 the refusal carried its meaning in a new field | "No admin" goes in words alone, at every format |
| An order exited with 1, and was in force after `recover` | A key node had saved it when the replicas went back. They refused its repeat, and the command took that as final | If an earlier copy was sent, the command asks for the status. After a rollback or a recovery, or with no answer, it exits with 6 |

A rule test demanded the meaning on every such refusal, and so demanded the first bug. It now forbids it on that one.

**Cost.** One more call, after the refusal of a repeated order.

**Tests.** `a_delegate_of_release_0_7_0_can_read_its_refusal` and `a_refusal_is_no_outcome_if_an_earlier_copy_may_have_been_lost_in_a_rollback`.
