# A dropped write could outrank the first write of the next term

**Found by** a model, by reading, while it mended [the ranking of copies](a-recovery-prefers-a-partial-copy.md). The simulator then showed it.

**How it shows.** A sequencer that has written nothing yet stores a write, and is cut off. The next term's first write is acknowledged. Everything goes back to before that term, except one node, which has stored the write and heard of no anchor since.
The cluster goes on with the first sequencer's write in its place, if that has the higher version.

**Cause.** A cold start ranks tails by version. A term leaps past the one that last wrote, but two terms that begin at one block are parted only by chance, so either can be the higher.

**Fix.** A stored block proves that its term was granted. If that term is on the applied block's branch and the registry lacks it, the registry has gone back. The node now objects, as it would have if it had run on.

| Other option | Why not |
|---|---|
| Rank tails by term, and then by version | It needs a new field, so not format 6. And a copy no longer says which term wrote it |
| Decide no write until a term's first block is anchored | One more round trip in every failover |

**That alone would have made it worse.** The recovery then passed the later term over, since no majority showed it: it took that for proof that nothing in it was acknowledged, which holds only if no disk went back.
So a plain `recover` lost such a write even without a rival. It now prefers a later term of the same branch that has writes, unless the registry saw that term end. Such a term began with all that the earlier ones had anchored.

**Cost.** This rollback needs a `recover`. Before, the cold start kept the write by itself if no rival had a higher version.

**Two narrower ways** were left by that fix, and found by reading it:

| The node | Could not object, since | Fix |
|---|---|---|
| Has a store that fails to open | It was [passed by its log's highest version](an-unreadable-log-was-given-up.md) | The log's highest term with a write counts too |
| Has applied no block of that branch | Both terms were on probation, and such blocks look like stray copies | A sequencer decides no write until its branch has anchored a block. That costs one round trip after a cold start, and none in a failover |

**Tests.** In the simulator's `scripts/copies.rs`, `a_dropped_write_does_not_outrank_the_first_of_the_next_term` fails without either half of the fix, and the next test has the store that fails to open. The last way has only a rule test of its fix: the loss itself was not shown.
