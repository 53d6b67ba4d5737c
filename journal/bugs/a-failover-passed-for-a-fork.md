# A failover passed for a fork

**Seen.** Once [failovers reused no number](../numbers-across-failovers.md), one of the simulator's 300 seeds had a needless `recover` ask for `--accept-loss`: "the chain of term … may lack acknowledged writes".

**Wrong guess.** That the recovery took a term's skipped versions for writes. The rule that spoke reads no version. The change had only moved the seed's timing onto a [doubt that was known](../recover.md), in about one seed of 100,000.

**Cause.** Of two members, the sequencer lost power with blocks 36 to 38 unanchored. The other began the next term from block 35, and applied blocks that the registry carried.
The nodes' disks look the same if the registry had anchored block 36 and was then rolled back, so the recovery asked.

**Fix.** That reasoning is older than branches. A registry now goes back only at a cold start, where its terms leap. So if it remembers granting both terms on one branch, the later one began from all that the earlier had anchored, and there is no doubt.
Terms that it does not remember, terms of two branches, and terms from before format 4 are doubted as before.

My first fix paired the recovery's view with the registry's present term, and changed nothing: a recovery's own group had already leapt. The term must be the one saved with that view.

**The fix had a hole**, which a second reader found. A cold start began no branch while the master secret was only claimed. Two histories from a snapshot of that moment shared the secret and their terms,
so the registry vouched for a term of the other, and a plain recovery could drop its last write. Leaping only the term there would have broken the tests for nearness to term 0.
From format 5 that cold start begins a branch like any other, which also replaces the special case that drew its numbers. The first terms of a cluster that was made at an earlier format are doubted as before.

**The doubt of forgotten terms was needless too.** A model, as a tester, met it on real processes, also on 0.6.0. A sequencer hangs under writes, and the replicas and one node go back to before its successor. With every member answering, `recover` asked for `--accept-loss`, which lost nothing.
A registry that goes back leaps, so two close terms are of one branch whether or not anybody remembers granting them.

The first version, e4283659, took any two terms near a branch's first for that branch's. But two branches from the same disks land that near once in 4,096 times, and nothing else guards a write that members have only stored. So the two terms must be under 1,024 apart, which leaves one chance in two million.
The rule tests had scripted a false term five above the true one, which no registry gives. It is now 2^18 above, as when two branches land near each other, and their assertions are the same.

**Tests.** `a_minoritys_term_is_no_fork_if_one_branch_granted_it_and_the_term_before`, and the one after it.
