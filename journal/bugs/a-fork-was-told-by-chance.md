# A fork was told by chance

**Found by** a model's audit of weakened checks. It was not shown on real processes, since it takes two random leaps that land within 1,024 of each other.

**Cause.** A recovery took two near terms for a failover within one branch, and so dropped the earlier term's stored write unasked.

**Fix.** Each block has the epoch that it was made in, and its node's view names that epoch's branch. Two terms are one branch only if those names agree. Where no view names one, the recovery weighs them as a fork.
The audit suggested naming the branch in a term's end. But a node reads those from its blocks, which have only numbers.

**What is left.** A node that has lost its view is judged by the chosen one. A fork then passes only if both its term and its epoch land near, about once in eight thousand million forks.

**Test.** `a_term_of_another_branch_is_a_fork_however_near_it_has_landed`.
