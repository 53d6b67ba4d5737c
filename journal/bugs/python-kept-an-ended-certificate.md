# Python kept a certificate that ended during an outage

Found by a model that tested the fix which keeps a certificate while its replacement is refused. That fix caused it, and no release has it.

A certificate was renewed on disk while every node was down, and the old one ended before they returned. Reads then got `Forbidden`, and watches ended.
The client took "no node answers" for "refused". Now a certificate that no node can judge is used, as in 0.5.0, and the former one is kept to go back to if a node then refuses it.

The test is `test_a_certificate_that_no_node_can_judge_is_used_until_one_refuses_it`.
