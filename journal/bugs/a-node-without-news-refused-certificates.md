# A node without news refused good certificates

**Found by** model testers of the clients and of clients' records.

**How it showed.** A node that was cut off called a new certificate not yet valid, and one that had just booted sent `unknown_ca` for a renewed one.
Clients take an alert for the cluster's word, so Python raised Forbidden and asked no other node.

**Cause.** The handshake was judged by the last time and policy that the node had heard, or by the trust root's first policy.

**Fix.** Only a node with a view, a confirm from the last second and a current time sends an alert. Any other finishes the handshake, gives
the caller no identity, answers 503 and closes (`front/src/unjudged.rs`). My first 503 named no other node, so a Python client that knew
only the cut-off region stayed there. It now names them, as the beacon does for anyone.

**A gap in the first fix,** which a tester saw by reading. After a pause, a waiting handshake could be judged before the protocol's thread had noticed that its news was old. The handshake now looks at the wall clock too, as a leased derive does.

**Rejected.** Accepting the caller and letting each request be refused: requests check only a certificate's end, so a connection
that outlasted the cut would be served before its start.

**Cost.** During an outage a wrong certificate gets 503, and learns that it is wrong only afterwards.

**Test.** Front: `a_node_without_news_passes_no_judgement_on_a_certificate`.
