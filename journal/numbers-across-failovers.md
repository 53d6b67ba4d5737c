# A failover reuses no number

## The problem
[Leaps](numbers-leap-by-chance.md) covered cold starts and recoveries. A failover still went on from the anchored head, and so reused the numbers of the blocks that it dropped.
Those blocks are on disks. Roll the disks back to that moment, and a recovery keeps them: their versions, keys' versions and generation then mean something else than clients were told.
It was known from the design. The simulator's rollbacks then met it too, in about one seed of 2,000.

## Options
| Option | Cost | Verdict |
|---|---|---|
| A recovery drops or renumbers blocks that it can't prove anchored | It can't tell a dropped block from an acknowledged one whose anchor and marks were lost, so it would lose writes | No |
| Every number leaps in every term | One host uses up a key's 8,000 leaps by killing sequencers. After any rolling restart, no key starts at 1 | Only for versions |
| Versions leap in the term's first block, even an empty one | Exact, with no chance involved. But idle failovers use up room, and a recovery takes a higher version for a write | No |
| The registry renumbers a pending rotation in each term | "Revoke, then rotate" would often leap, and each failover leaves a stray seed | No |
| Both terms derive the same seed for a number | A node revoked in between would know it | No |
| **Versions leap with the first write. A seed waits for one anchor** | See below | Chosen |

## The design
**Versions** are plentiful, so a term's first effect leaps by 2^20 plus up to 2^20. A sequencer stops deciding at 2^19 unapplied versions, so the fixed part passes all that it numbered.
Terms without an anchored write leave no trace, and the next starts from the same version. Only chance parts those, at 1 in 2^20 for a given pair.
A cluster's first term has no predecessor, and starts at 1. At 1.5 x 2^20 a leap, the smallest era lasts 346,000 failovers with writes between them, which is more than it lasts cold starts.

**Named keys** have 32 bits, and people read their numbers. The sequencer first writes a *reservation*, a record with the number, and makes the seed once that is anchored.
The block with the seed deletes the reservation. So a later term finds one only if a seed may have been dropped, and goes on above it.
A creation or rotation now takes two anchors in place of one. I did not time it.

**Generations** get their number from the registry. The seed is stored hidden, and a second effect reveals it once its block is anchored. From then on every term keeps that seed, so it is harmless if the second effect is dropped and comes back.
A rotation waits for one more idle block, 200 ms.

**Before the master secret is anchored**, a cold start began no branch, so nothing leapt. It now [begins one](bugs/a-failover-passed-for-a-fork.md) if a secret is *claimed*. No disk has an unclaimed one, so those histories get different secrets.

## Wrong guesses
- One reservation at a time for each key would make N rotations at once take N round trips, and writes that go unanswered count against the term. Each waiting write raises the reservation instead.
- Tying a number to each waiting write left gaps: of three creations at once two are refused, and the key's next version would have been 4. A reservation is a range, used from its lowest number.
- Deleting the reservation only with a seed would leak a record for each creation that the quota refuses. It ends with the last write that waited for it.

## What reads a gap
Watches and the audit trail already passed leaps. A node now searches its list of leaps by bisection, since failovers lengthen it. `recover` counts lost versions only when the difference is below 2^20.

**Tests.** `node/tests/rules/leaps.rs`, `a_seed_gives_no_keys_unless_a_sequencer_has_seen_its_block_anchored`, and `each_start_from_disks_with_only_a_claimed_secret_has_numbers_of_its_own`.
