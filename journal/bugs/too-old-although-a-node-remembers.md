# A watch was too old although nodes remembered

**Found by** a model tester of the clients.

**How it showed.** Five nodes joined three. Then 10 to 30% of watches from an earlier version ended with `TooOld`, and as many rollbacks could not name an erased secret, though the first three nodes remembered everything.

**Cause.** The library counted four refusals, but asked only the two or three links that it had. A node that has copied the state remembers no changes from before.

**Fix.** With `TooOld`, a node names up to three members that have run longer than itself, the oldest first. The library dials those and asks them before it gives up. Older clients ignore the names.

Asking every node was not built: after a restart of the cluster, each watching client would shake hands with all of them.

**Cost.** Up to three dials, from the usual budget. A younger node that alone remembers, because the oldest have copied the state since they started, is still not found. No new format.

**Test.** `a_watch_that_is_too_old_for_its_own_nodes_asks_the_oldest` in `client/tests/watches.rs`.
