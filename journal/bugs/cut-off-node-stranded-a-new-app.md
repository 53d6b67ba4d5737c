# A node that was cut off stranded the clients of a new app

**Found by** a model tester of the clients.

**How it showed.** An app was created while a region was cut off. That region's nodes gave its clients 503 with no `Link`, and 403 for the status. A client that knew only them was not served until the cut ended.

**Cause.** A node named other nodes only to a caller that its view allowed, however old that view was.

**Fix.** A node that refuses everyone, or has no news, names them to any caller that it could shake hands with, and answers its status with 503.

**Cost.** A revoked client can learn some addresses from such a node. The beacon gives those to anyone.

**Test.** `a_node_without_news_sends_on_a_client_that_its_old_view_bars` in `crates/front/tests/rules/truth.rs`.
