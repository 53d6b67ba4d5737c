# Python failed a request with a certificate that no node had judged

**Found by** a model, as a tester of the clients. An earlier fix had left it.

**How it showed.** A revoked certificate was put on disk while the nodes were down. When they returned, a waiting read got `Forbidden`, although the old certificate worked.

**Cause.** The client takes up a certificate that no node can judge, since the old one may end first. It tried it again only once a second, and a request could get there sooner.

**Fix.** A refusal has such a certificate judged at once. If the client then goes back, the request is sent again. It costs one status request.

**Test.** `test_nor_does_one_that_came_while_no_node_could_judge_it`.
