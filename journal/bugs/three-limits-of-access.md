# Three known issues of access that are limits

Each was listed as a bug. In each, two situations give a program the same inputs, and ask for different outputs.

## Heirs during a recovery, and the forgotten admin without a receipt
These are two sides of one choice. An `admin set` has all its signatures.

| Run | What happened |
|---|---|
| A | It was never carried out |
| B | It was carried out. Every server that is heard then went back to before it. One of the new admins has run no command since, so her folder has no [receipt](heirs-had-no-receipt.md) |

She now orders a revocation. The servers have the same state in both runs, and get the same bytes, since all that the registry made of the order in B is on disks that went back, or in other folders. So they must take both orders or neither. In A she must be refused, and in B obeyed.

Kedge chooses by which run is the likelier. While nothing shows a rollback it refuses, and wrongs B. While a recovery is due or under way it obeys, and wrongs A. Refusing there too was tried: disaster seeds 900050 and 900092 then turned a true admin away, which leaves a thief served. A wrong revocation can be undone.
Taking only the threshold of such heirs changes nothing, since they can all lack receipts.

## A second restore without its note
| Run | What happened |
|---|---|
| A | A backup is restored at time T, for the first time |
| B | It was restored earlier. That cluster has been recovered N times, and is gone, as is the note. The backup is restored at T |

The command has the same backup and clock in both, so it picks the same first version V. For some N, run B's first cluster has passed V. Chance only makes that less likely. A clock that outran all recoveries would have to add an era of 2^40 versions for each that could have happened, and the versions below 2^53 hold 8,192 eras.

## What a second model found
It checked these proofs, and neither is whole, so both are known issues again.
- **Heirs.** The two runs exist only because `admin set` takes effect before the heirs have receipts. With two steps, in which an heir takes office only once she has fetched hers, the registry could refuse everyone without one. [The fix](a-line-travelled-without-its-receipt.md) needed no second step.
- **The second restore.** The proof holds only for unboundedly many recoveries. The test fails after one, which a recovery that starts its versions from the admin's clock, as a restore does, would avoid. That turned out [not to be enough](a-restore-asked-only-one-note.md).
