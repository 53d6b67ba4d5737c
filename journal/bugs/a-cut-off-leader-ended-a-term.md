# A cut-off leader ended a term

**Found by** a model that tested 0.7.0 on real processes, with default settings and no admin's order. It went wrong in 6 of 6 runs, and in 0.6.0 too.

## What happened
The registry's leader is cut off with two key nodes, just after those have stored a write. It hears nothing from the sequencer, and logs the end of the term. That entry is never committed.
On the other side the followers elect a leader, which anchors the block, and the write is acknowledged. Then the sequencer stops, and the followers go back to the moment of the cut.

The first leader's log wins the cold start. The two nodes drop their copies as those of a term that had ended, and serve the older value.

## The cause
A cold start takes the best log whole, and can't tell which of its last entries were committed. That is harmless for an order, which may as well apply. But the end of a term also *denies* something: that any more of its blocks were anchored.
A gap's entry, a node's new boot and the start of a recovery all end a term in the same way.

## Options
| Option | Verdict |
|---|---|
| Propose every ended term's blocks again | A revoked client's write could come back after "Done" |
| Cut the best log to what most replicas have | It may drop a committed order |
| Propose them again, unless an order is later than the block | The tester's prototype. It loses the write if the cut-off leader has logged an order too. And it can lose another: see below |
| A leader anchors only in terms that it has granted | Sound, if its numbers also leap past any that its predecessor logged. But each election would drop the writes in flight |
| End a term and grant the next in two commits | Sound, and the simplest. But each failover would take one more round trip between regions |
| **The log itself shows when an end was committed** | Chosen |

## The fix
The end of a term that had a sequencer is *unsure*. A leader that has applied it proposes `SettleEnds`, which a leader without a quorum never gets to do. Nothing waits for that entry, except a client's revocation that relies on the end.
A cold start names the first unsure term in its branch, and the members take up that term's stored blocks. So does a recovery.

**Two terms on one head.** An unsure end is usually true, and then the next term may have an acknowledged write on the same head. Tails are compared by version. If neither term has anchored a write, chance decides which has the higher, so the void one could win.
So a member with a later term's block on the head says so. The leader then begins one more branch, in which the earlier terms are void, and calls the roll again.
I first meant to rank tails by term. But a tail's copies have the branch's term, so a partial copy would hide where it came from.

**My wrong guess.** I took a block of the next term for proof that its grant had been committed. The scene still failed: the new group committed the false grant, and told the nodes of it before its branch began. The "sequencer" made an empty block, which voided the acknowledged write. A group now gives no notice until its branch has begun.

**A recovery's end** that was never committed needed no change. In the scene for it, the members come back with only a stored write, and no write is lost.

## What it costs
One more commit for each change of sequencer, beside the writes. A write without an answer can apply at a cold start that follows a failover within that commit, as it always could in the last term.
It needs format 8: two fields of a branch, one of `Links`, one of the state, and two commands.

**Tests.** `rollbacks::scripts::ends` in the simulator, `tests::ends` and `roll::ends` in the registry, and `it_keeps_that_block_while_the_end_is_unsure` in the node's rules.
