# Vault's port shut before its balancer knew

**Found by** a model that stopped a node behind a balancer that probes once a second. Each new caller failed until the next probe.

**Cause.** The port closed its listener at the first step of a drain, and counted on a balancer that dials a second node.

**Fix.** An open port takes callers for the drain's 2 s. Its callers keep no connection, so having none at that moment is no reason to go early.

**Cost.** A node with an open port always takes those 2 s to stop. **Test.** `a_node_that_stops_takes_callers_until_its_balancer_can_know`.
