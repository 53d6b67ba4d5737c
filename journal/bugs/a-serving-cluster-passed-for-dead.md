# A serving cluster passed for dead

**Found by** a model, as a tester.

**How it showed.** Just after one replica restarted, `restore --old-is-dead` passed while the old cluster acknowledged writes, in 7 to 10 of 96 tries.

**Cause.** It took one replica's word, and a new process has no reports from key nodes yet. A moment without a leader passed too.

**Fix.** Once any replica answers, all are asked for 5 s. One that has a quorum and a live node is enough to refuse.

**Cost.** A restore beside a registry that answers and has no live node takes 5 s longer.

**Test.** `a_replica_that_has_not_heard_of_the_nodes_does_not_speak_for_the_cluster` in `kedge/src/operator/restore/old.rs`.
