# A carried block without a write stopped a recovered cluster

**Found by** a model that tested [an earlier fix](the-last-member-to-die-objected.md) on real processes, in 3 of 3 runs.

**How it showed.** With witnesses, the sequencer outlives the other members by a second, and gets a conditional put that changes nothing. The replicas lose their disks, and a plain recovery without that node loses nothing. When it returns, it stops the cluster until an accepted loss.

**Cause.** The registry carried that block, so it was anchored on one node's disk. Witnesses hear only of new versions, so the recovery knew nothing of it. The node's mark has a height and no version, so it looks like a lost write.

| Option | Verdict |
|---|---|
| The witnesses' note names such blocks too | The suggested fix, and a new field. The node can apply the block before they hear of it, and each refusal would cost them a sync |
| Marks have versions | Stamps have none, and a running node objects by its stamp |
| A witnessed recovery covers every height of its branch | A member with a real write would no longer stop the cluster, should the witnesses have gone back too |
| **With witnesses, nothing is carried after the last block that has a write** | Chosen. No format changes, so it works before the raise |

A block without a write is then anchored only once a majority has it, and every recovery hears one of those.

**Cost.** With witnesses and across regions, a lone write that changes nothing is answered after the majority's acks and then the commit, where the two overlapped. By count that is one more round trip; I did not time it. Any later write carries it along.

**Test.** `with_witnesses_a_refused_write_is_carried_only_before_one_that_applies`.
