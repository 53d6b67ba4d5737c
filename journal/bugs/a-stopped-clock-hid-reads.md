# A node whose clock stood still hid its reads

**Found by** a model, on the real programs, with a library that stopped one node's monotonic clock.

**How it showed.** The node served 172 reads over 12 s. It was killed, and its audit files were put back as they had been. `verify` showed an ordinary crash. The manual promised that about 2 s could go.

**Cause.** Reads waited for a stalled sealer, by cluster time. But the sealed head went to the registry with the node's reports, whose beat was its own clock's.

**Fix.** A report is also due with each second of cluster time, at any format. That mends this case, and not its kind: a replica's host can still keep the report from the leader, and the leader anchors by its own clock. So from format 7, [reads wait for the anchor](../reads-wait-for-the-trails-anchor.md).

**Tests.** `a_node_reports_its_trail_by_cluster_time_too` and `reads_wait_while_a_sealed_head_stays_unanchored`.
