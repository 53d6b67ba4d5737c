# A single derive ignored `Kedge-App`

**Found by** a model that tested the clients.

**How it showed.** `POST /v1/derive` with `Kedge-App: pay` gave `shop`'s key to a caller that was `shop`, at a node and on the agent's socket. A batch of one got 403.

**Cause.** There were two, both for a derive's speed. The HTTP/1 parser keeps none of a derive's headers. And a node checked the app only for the other routes, so HTTP/2 was wrong too. Mending the parser alone left the case failing at the node.

**Fix.** The parser keeps the headers of a derive that has this one, and the node checks it for every route.

**Cost.** Such a derive takes the slower parser. Others cost one more comparison for each header.

**Tests.** `a_derive_keeps_its_headers_if_it_names_its_app` and `test_a_node_derives_no_key_that_is_meant_for_another_app`.
