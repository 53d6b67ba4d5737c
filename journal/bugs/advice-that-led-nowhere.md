# Three messages misled an operator who had only the manual

A model that had not read the source installed, migrated and recovered clusters by the manual. No data was lost, but three messages pointed the wrong way.

| Symptom | Cause | Fix |
|---|---|---|
| Before a migration, `status` showed one replica as held, and the others as silent although they ran | A held replica joins no group, so it reports only itself. `status` took one replica's report | If that report is a held one, `status` asks each replica for its own row, as `format raise` already did |
| A key node that waited for the migration said "make room for it, or restart it with a valid platform credential" | Every rejection by the registry shared that remedy, whatever its cause | The remedy refers to the cause, which the same line gives |
| With two of three replicas gone for good, `status` advised `recover --dead`. That was refused with "start replacements", and `registry replace` then pointed back to `status` | A recovery needs a majority of the slots, and a replacement needs a quorum. No message or page said what is left | Both messages now say it: start copies of the replicas' folders and keys, or restore a backup. The install guide says to keep such copies |

**Not chosen.** A refusal of its own for the migration would give exact advice. But refusals are also sent to key nodes of earlier releases, which could not read it.
