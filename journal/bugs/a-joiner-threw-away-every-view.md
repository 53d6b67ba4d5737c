# A joiner could throw away every copy of a large view

**Found by** the test at the limits, in which one of eight joiners had not served after two minutes. A model tester had seen five to nine of 40 stay out on 0.6.0.

**My wrong guess** was that 40 joiners on two cores lacked CPU. Their profile was flat, which seemed to agree.

**Cause, by reading.** A replica leaves a large update out of its answers for some seconds after it has sent it. A node that hears nothing for 90 ms asks another replica, and an answer ends all earlier rounds.
So once the replicas' pauses were out of step, one sent 50 MB, another answered at once with no view, and the node ignored the 50 MB as overtaken. Then they changed places.

**Fix.** An answer that can't bring the node to its epoch ends only its own round. It never vouched for anything, so nothing else changes.
Of 43 nodes, 13 to 21 served after a minute in three runs before it, and 43 and 31 in two on a busier machine after it.

| Option | |
|---|---|
| Take the view from an overtaken answer | The check for a rollback needs what the node knew when that round began |
| Send the view with every answer | That is what the pause was made to end |

**Test.** `a_view_that_is_slow_to_come_is_not_overtaken_by_an_answer_without_it`. The rest of this work is [here](../work-that-grows-with-the-policy.md).
