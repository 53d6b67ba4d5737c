# A fenced node stuck to a dead replica

**Found by** a model tester of the operator's tools.

**How it showed.** A replica died during a recovery. A running node never showed its data, and the cluster stayed down until that node was restarted.

**Cause.** A node moves to another replica once the one in use has owed an answer for a second. Any replica's fence or denial cleared that debt, and a fenced node reports to two.

**Fix.** Only the replica in use clears it.

**Cost.** None.

**Test.** `a_fenced_node_asks_another_replica_for_keys_when_one_is_silent` in `node/tests/rules/fence.rs`.
