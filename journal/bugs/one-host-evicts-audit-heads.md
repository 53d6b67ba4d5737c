# One host could push every node's audit heads out of the registry

**Found by.** The project's own records admitted it.

**How it showed.** Not run on processes. The registry keeps 8,192 heads, one for each boot, so a host that rebooted its node that often let the end of
every closed chain be cut unseen.

**Cause.** The oldest head went first, whosever it was.

**Fix.** The oldest of the node that has the most goes first.

What stays: that host's own older chains, after thousands of reboots that the registry has seen. And the last second of reads before a kill, short of
a round trip for each.

**Cost.** Format 4.

**Test.** `one_nodes_reboots_push_out_only_its_own_heads` in `registry/src/state/audit.rs`.
