# Numbers that leap: every rule, and the odds

Moved here whole from the manual, as it stood shortly before 0.7.0. [The manual's page](../../docs/internals/numbers.md) is the one that is kept up to date.

Three kinds of number name data: a secret's *version*, a [*generation*](../../docs/operate/rotation.md) of the master secret, and a version of a [named key](../../docs/use/keys.md).
Each only rises, unless [writes are lost](#limits). After a *cold start*, in which the registry starts again from its disks, and after a [recovery](../../docs/operate/recovery.md), each also leaps by a random amount. Versions leap after a [failover](#failovers) too.
A key's first rotation after its import or restore always leaps, since the key may have been rotated where it came from.
A key that is made under a destroyed one's name goes on from that one's numbers. Releases before 0.6.0 did not keep those, so in a cluster that began with one, every key leaps once.
So a rotation may give 754,702 and not 2. Use the number that Kedge returns, and never compute the next or the previous one.

The reason is that a cluster can't tell a power cut from a rollback of all its disks. If it counted on by one, it could give a number from the lost history to
another value or seed. A ciphertext would then name the wrong key, and `If-Match` would overwrite a value that its sender never saw.
With the leap, and within [these limits](#limits), a lost number names nothing: its keys are refused, a condition on it fails, and a watch from it is refused.

## Sizes and odds
A leap is taken when the next number of its kind is given out, so restarts without writes or rotations use up nothing. Numbers then count by one.

| Number | Leap | Odds that a new number equals a given lost one | Room |
|---|---|---|---|
| Version | Between C and 2C. C is 2^33 / N at the Nth leap of an era, and at least 2^20 | 1 in C: 8 billion at first, and 3 million after 50 years of weekly cold starts | Those 50 years take under a quarter of any era's versions, and 100,000 cold starts under two thirds |
| Generation | 1,000 plus up to 2^20 | 1 in 1,048,576 | All of a cluster's 999 rotations may leap |
| A named key's version, a new key's first too | The same | 1 in 1,048,576 | About 8,000 leaps for each key. Restores and leaps of generations lower that, at the worst to about 3,000 |

The odds add up. If the lost history rotated a key M times and the new one N times, they share a number in about M + N - 1 cases of a million.

An *era* is the time from one recovery to the next, and has between 2^39 and 2^40 versions. A recovery or a restore starts its era at a version that rises with the admin's clock, plus a random amount up to 2^20.
So if the disks go back to before its first write, the odds are 1 in 1,048,576. To start over from a backup, run `restore` again, and don't copy the folders of an earlier run.
Hosts can force cold starts and failovers, but only admins rotate the master secret and only an app rotates its keys. So hosts alone can use up nothing but an era's versions, and only while clients write.

## Failovers
A *failover* is a change of *sequencer*, the node that orders writes into blocks. It drops the blocks that the registry had not yet recorded, or *anchored*.
No client has seen those. But if the disks go back to that moment, a recovery can't tell them from acknowledged ones, and keeps them. So the next sequencer must not reuse their numbers.

| Number | After a failover |
|---|---|
| Version | The next write leaps by between 2^20 and 2^21, and the first after a cold start or a recovery adds this to its other leap. An era has room for at least 340,000 such leaps: one a day for 50 years takes 5% of it |
| A named key's version | A number is reserved in an anchored block before it gets a seed. So a key skips only the numbers of the creations and rotations that the failover interrupted |
| Generation | No change. A seed gives no keys until a sequencer has seen its block anchored |

A sequencer never has 2^20 versions in unanchored blocks, so the leap passes them all. If none of its writes was anchored, the next one can't know where it began,
and a new version then equals a given dropped one at most once in 1,048,576.

## When they run out
| Number | What happens | What to do |
|---|---|---|
| Version | Writes get 429 `quota_exceeded`, which says so. Reads, derives and expiries go on | `kedge recover` begins a new era, and loses nothing. There are 8,192 eras |
| Generation | `kedge secret rotate` is refused | |
| A named key's version | Its rotation gets 429 `quota_exceeded`. The key goes on working | Make a new key |

Writes use up an era too: at 2,000 a second, one lasts between 6 and 17 years.

## Limits
- Numbers that were given out before [format 5](../../docs/reference/formats.md) did not leap.
- Vault's KV versions [count 1, 2, 3 for each name](../../docs/use/agent.md), as Vault's clients expect. They can repeat after a rollback, as they do after the secret is erased. Use Kedge's versions for locks.
- An [imported](../../docs/use/keys.md#keys-from-elsewhere) version keeps the number that it came with, even if a lost history gave that name and number to another key. So import under a name that is new. An import is refused if a destroyed key of its name had one of its numbers with other material, unless release 0.5.0 or an earlier one destroyed that key.
- After a rollback, new numbers may be lower than lost ones.
