# `status` said SAFE when one failure would stop the cluster

**Found by** two model testers of the operator's tools. The ignored clients were in the project's own records.

**How it showed.** SAFE, with no finding, while every key node reached only one replica; while the link between two of three nodes or replicas was cut; and while one server's syncs hung. One planned stop then ended the service. It also said SAFE while a node ignored part of its clients.

**Cause.** The margin counted servers that report, and not whom they reach or what they store. Ignored requests are in no count of requests.

**Fix.** From format 4 a node reports the replicas and the contacts that leave its pings unanswered, and the share of sessions that it ignores. A replica tells which others do not hear each other, from what their pongs already said, and each says so itself if a write has taken 3 s. Comparing their logs did not show that: the place that a replica reports includes what it has not yet synced.
Each is a finding. A link between nodes counts as cut only if both ends say so, since a node that is starting answers no ping. A key node's hung disk shows at any format: see [the joiners](joiners-cost-the-majority.md).

**Cost.** In a cluster of up to seven nodes, each pings the others every 4 s in place of 20. A larger one tests only six links of each node, so it shows few cuts between nodes; it also needs many to lose its majority.

**Test.** `node/tests/rules/unheard.rs`, and the tests in `registry/src/status.rs`, `server/src/overview/links.rs` and `clients.rs`.
