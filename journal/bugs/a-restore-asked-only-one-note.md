# A restore asked only one note, and what no restore can know

**Found by** a model, which [checked a proof](three-limits-of-access.md) that this was a limit.

**How it showed.** A restored cluster was recovered, and then lost. The backup was fetched anew, without the [note](a-second-restore-began-lower.md) beside it, and restored again. New writes got lower versions than clients had seen.

**Cause.** The command overlooked what it had in hand. Its profile was often the first restore's own, or one of the cluster that this had made. That folder knew the era, and so did the registry, which the command even asked for its revocations.
For the same reason, it could begin below the backup's own cluster after four accepted losses.

**Fix.** It skips from the highest era that anything in its reach knows: the backup, the profile's logbook, the profile's registry, and the notes. A restore leaves its note beside its profile and in the new folder too.

**Cost.** No format, and no request. A drill with such a profile begins higher too, which uses up nothing.

**Tests.** `a_restore_from_a_bare_copy_begins_above_all_that_its_profile_knows_of` takes each of the four new ways by itself.

## What is left is a limit
The command has only the backup, its shares and a true clock. So it begins at some V(T), the same as for a first restore at time T. For V(T) to be above every earlier restore's cluster, no restored cluster may ever pass V(now).
Versions stay below 2^53, so over 30 years V rises by at most 2^23 a second on average. Now take two runs of a cluster that was restored at T.

| Run | What happened |
|---|---|
| A | It lost power a minute later, and started again at once |
| B | Its disks were copied at that moment. It took W writes over the next month. Then the copies were put back, and the hosts set their clocks back |

The servers see the same in both. In B, [no new version may be one of the W lost ones](../numbers-leap-by-chance.md), and they can't know which those are. So in A too, the next version is drawn from a range of well over W, which is 2^32 at 2,000 writes a second.
A is then ahead of V for at least 2^9 seconds, and hosts can repeat the power cut. If A is lost in that time, the second restore begins below it.
One cold start is enough, and no clock has to be wrong in A. The earlier proof needed unboundedly many recoveries.

The proof shows that every design has such a time. It does not show that it must be as long as Kedge's, which is two hours for a cold start, up to six days for a recovery, and up to 13 months for an accepted loss.

## Options
None of these was built. The figures are arithmetic.

| Option | Verdict |
|---|---|
| A recovery starts its versions from the admin's clock, as was proposed | It does so already, within its era. But a version's top 13 bits *are* its era, so a recovery must pass the next multiple of 2^40 whatever the time |
| The same, with the era taken out of the version | It would shorten the days and months to the cold start's two hours, and leave the limit. Block headers and records would need an era of their own, beside the old layout for good. Choosing a chain, marks, set-aside states, named keys' numbers and the audit trail all read it from the version. That risks lost writes, to narrow a case that takes two lost clusters and every admin's folder of both |
| Cold starts leap only 2^20, and follow the servers' clocks | Hosts could then give a lost version to another value, which `If-Match` would overwrite. That is the worse answer |
| A faster clock, of an era an hour | The 8,192 eras last 341 days |
| A faster clock that counts from the backup | A later restore of a newer backup then begins lower |
| A backup leaves an empty note, and a restore refuses without one | A copy from before the first restore has the empty note. And a backup must always open |
