# Nodes that had left were shown as rejected

**Found by.** A model tester, who stopped ten nodes that leave when they stop.

**How it showed.** For a minute after they had exited, `status` and `node list` showed most of them as live and rejected, and advised stopping them.

**Cause.** A replica lists each process that it turns away, and tells the other replicas. The news that a removal is complete takes the same path as a refusal.
Only a node that heard it from a replica at which it had registered was listed, which made it look like a race.

**Fix.** The census drops a process that was told of its removal, also if another replica reports it. Such a process asks nothing more, so the registry never knew whether it still ran.

**Tried and dropped.** On paper: hide only those that had asked to leave. A node that admins remove and then stop would get the same wrong advice.

**Test.** `anchors::nodes_remove_themselves_down_to_min_nodes`, which listed all three leavers before the fix.
