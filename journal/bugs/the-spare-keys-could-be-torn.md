# A power cut could tear the mark's copy of `keys`

**Found by** a model, by reading.

**Cause.** The mark has two places, but the copy of `keys` behind them had one, which was overwritten at each boot and each change of keys. A torn copy does not open. That matters only if the file `keys` is lost too.

**Fix.** At format 7 the node first writes and syncs a second copy behind the first, unless the first is torn already. A reader takes the first, or else looks for one at each 4,096 bytes. On a full disk it does without the second.

| Other option | Why not |
|---|---|
| Two fixed places | A copy may have 1 MiB, so the second would lie that far into each node's file |
| Write them in turn | That needs an order among copies, and their dates can fall after a probation |
| A second file | Whoever deletes files could then take the copy and leave the mark |

**Cost.** One more sync at each boot and change of keys.

**Test.** `a_torn_copy_of_the_keys_leaves_a_whole_one`.

## Two leads that were no bugs
Both were read, and not run.

**A recovery passes over a block from before a founding without asking whether its node has left,** although a replica asks that before it passes one on. But during a recovery, a replica passes on a block only from a process that has left. One that has yet to hear of the recovery may pass on any node's. That node is then fenced, and shows the same block as a witness, or it has stopped, and counts as silent.

**The install guide puts each authority on a replica's machine,** so a retired machine can have an authority that never hears of the retirement. With key nodes on old disks, those machines serve older values. That is the [limit](retired-replicas-made-a-registry.md) in the trust model: every process has just the files that it had before the replacement. The runbook's step, to destroy the retired replica's key, ends it, since an authority attests no replica without that key.
