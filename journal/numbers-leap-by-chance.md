# Numbers leap by chance, when they are first used

## The problem
With every disk restored from a snapshot, the cluster gave generation 1 a second seed, a named key's version 2 a second seed, and a secret's version to another value, which `If-Match` then overwrote.
No server can [notice that rollback](name-the-registrys-histories.md#what-no-design-removes). Nothing on a disk differs from a power cut, and no server's clock is trusted, so only fresh randomness can part the two histories.

That has a price which no design avoids. Numbers must rise, so a cold start that wants odds of 1 in R skips R/2 numbers on average. Versions have 2^39 to 2^40 for each era, and seeds 32 bits for ever.

## Options
| Option | Odds | Cold starts until the end | Verdict |
|---|---|---|---|
| Leap at each cold start: versions up to 2^28, one offset for all seeds up to 2^20 (the prototype) | 2^-28, 2^-20 | About 4,000 for either, idle or not. A crash loop of three seconds ends all rotations for good in under four hours | No |
| A new era at each cold start | None: both histories pick the same era | 8,192 | No |
| Leap by the clock | None against hosts | Unlimited | No. No server's clock decides a promise |
| Leap by a share of what is left | Fall without a floor | Unlimited | No. It also takes the room that writes need |
| Random numbers that don't rise | 2^-32 | Unlimited | No. `newest`, `retire --below` and watches need the order |
| **Leap when a number is first used; shorter leaps for versions as they add up** | 2^-33 to 2^-20 | See below | Chosen |

## The design
The registry draws `Leaps` from each new branch's random epoch and term. Each draw *replaces* the last, so cold starts without use add nothing.

**Versions.** The branch's first effect leaps. Empty blocks keep the old version. The prototype leapt in the first block, and lost a simulated write until the recovery's `last_write` knew of leaps.
Here that code needs no change, since a higher version within an era still means a write. The Nth leap of an era has 2^33 / N choices, down to 2^20. Most clusters start cold a few times and get far better odds than a million,
and the sum grows as log N. Each leap also has a fixed part as large, which passes whatever the old branch wrote after a snapshot of running servers.

**Named keys.** Each key leaps by itself, with the sequencer's randomness, at its first new version on a branch. So only the app's own rotations use its numbers, and one key's use costs no other anything.
A key that is *created* on a branch leaps too, since the lost history may have made one of that name. The price is that new keys start at 1 only until the cluster's first cold start.

**Generations.** The leap joins the offset only when a generation is anchored. 999 rotations at most 2^20 apart take 2^30.

## Wrong guesses
- I first had a cold start *end* a pending rotation, because the lost history may have minted another seed for its number. But the command tells an admin that the rotation will take effect, and a host could then cancel it by a power cut. It is renumbered instead.
- With the leap added at the order, renumbering would have let hosts use up the generations, by holding a rotation pending through 4,000 cold starts. Hence "when anchored".
- Renumbering alone would undo a generation whose keys were in use, if the registry lost only the command that anchored it. So a stored seed from an earlier branch answers to its number, as one from an earlier era did.
  That test went by the seed's *number*, which says nothing of its era once an offset can be lost with a view. It now goes by the record's version.

## What was checked, and what it needed
| Where | Finding |
|---|---|
| Watches | One from a lost version would have gone on silently. A node now remembers the leaps above its floor, and answers 410. The version just below a leap's first write stays valid, since Python resumes from `version - 1` |
| The end of an era | Nothing guarded it: a version past 2^40 would have passed for the next era's. Clients' writes are now refused 2^32 before it, and the error names `kedge recover` |
| The sequencer's overlay | Needs versions without gaps, which holds within a term |
| Audit | A block's first record covers all from its parent's version, so a leap shows no gap |
| Increments, conditions, history, receipts, `rollback`, transit, Python | They only compare |
| Vault's KV versions | Left alone. Its clients compute them, and they already repeat after an erasure |
| A rollback without a cold start | There is none: a replica that restarts is a new member, and takes the running group's state |

At first a failover reused the numbers of blocks that were never anchored, since leaping there would let one host make every key leap. [A later design](numbers-across-failovers.md) closed that without such leaps.

**Tests.** `core/tests/leaps.rs` has the odds and the room, `node/tests/rules/leaps.rs` the sequencer and both ends, and `each_start_from_the_same_disks_has_numbers_of_its_own` the registry.
