# A node that could not serve blamed its audit trail

**Found by** a test of recoveries on real processes, before any release had it.

**How it showed.** After a rollback of the registry, a restarted node held each read for 1.5 s, and then said that its audit trail was stalled. Release 0.6.0 said within 10 ms that the registry was behind. So it was with strangers, and during recoveries.

**Cause.** A read first [waits for the trail's anchor](../reads-wait-for-the-trails-anchor.md), and a node that gets no confirm never hears of one.

**Fix.** That wait ends with the node's own refusal, if it gives no keys. Every read would get that refusal next.

**Test.** `a_node_that_does_not_serve_says_why_at_once`.
