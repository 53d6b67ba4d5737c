# Forgotten connections stopped a client for 15 s

**Found by** a model, as a tester of the clients.

**How it showed.** With three nodes and no UDP, a firewall dropped the existing flows. Requests failed for 15 s, although a new connection worked at once.

**Cause.** A client dials no node to which it has a link, and keeps its links for 12 s if all are silent, since the nodes may only have stalled.

**Fix.** If all its streams leave a ping unanswered for a second, it dials the best of their nodes anew, and the new link replaces the silent one.

**Cost.** One dial at a time, paid with credit, while a whole cluster stalls. A client in a crowd does not do this, and still waits.

**Test.** `a_client_dials_its_own_nodes_anew_when_all_its_streams_are_silent` in `crates/client/tests/poor_links.rs`.
