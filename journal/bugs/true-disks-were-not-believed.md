# Nodes refused the registry's true disks

**Found by** a model tester of recoveries.

**How it showed.** The replicas booted on old disks by mistake, and the nodes objected. With the true disks back, the nodes went on refusing until each was restarted, or `recover` had run for nothing.

**Cause.** A node that had caught a registry out believed nothing more in that era. Before branches that was needed, since a false history could count its numbers up past the true one's.

**Fix.** From format 4, it listens again to a registry whose view has the very mark that it objected with, and then makes all its checks anew. A false history's branch ends before that mark for good. A restart gave the same hearing, with less memory.

**Cost.** None. The simulator no longer excuses such a node.

**Tests.** `nodes_that_have_objected_serve_again_once_the_true_disks_are_back` in the simulator's scripts, and `a_node_that_has_objected_follows_the_true_disks_and_no_others` in `node/tests/rules/branches.rs`.
