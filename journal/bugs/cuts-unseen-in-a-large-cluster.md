# With over seven nodes, `status` missed large cuts

**Found by** reading, when `status` first learnt of cut links.

**How it showed.** In a large cluster, a node could be cut from most of its peers, and `status` said SAFE about half of the time. That figure is from counting, not from a run.

**Cause.** A link counted as cut only if both its ends said so, since one end's word may be from before the other began to serve. But each node pings only six others, and in a large cluster few ping each other.

**Fix.** A link counts if one end misses the other, and that other misses any serving node. A node that has only just begun to serve misses nobody. A cut between two regions shows at every node of both, and a node that has lost half of its links shows 98 times in 100.

Pinging every pair in turn was not built, since each node would hold a link to every other.

**Cost.** None. Among more than seven nodes a few single cut links still go unseen, and cost no majority. A cut shows within 25 s.

**Test.** `a_node_that_is_cut_from_many_shows…` in `server/src/overview/links.rs`.
