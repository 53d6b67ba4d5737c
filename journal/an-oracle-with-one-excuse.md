# An oracle with one excuse

The oracle for rollbacks repeated the product. It excused an older answer if the node that knew better was off, was turned away, or had been told of a revocation. Those were just the product's bugs, so no seed could find them.

## The rule
`oracle/forks/excuses.rs` was written by a model that wrote none of the fixes, though it had read the roll call. An answer may lack a fact only if the registry lost it, and each node that has it was signed away. The oracle records those signatures as the admins make them, and not from the view.

| The node | Before | Now |
|---|---|---|
| Runs, and is turned away or was told of a revocation | Excused | A failure |
| Is off | Excused, unless half of the members know | A failure, but for a standing excuse, or a `node remove --accept-loss` that was signed after the fact |
| Was given up by a founding | Excused for any fact | Only for facts from before that founding's end |

Two grounds need no signature. Old disks can't name a node that joined later. And a node may have answered with an old disk, and got its newer one afterwards.

## What it showed
- On 15fab2f7, seed 37 of the first 40 fails, and so does 237: a member that is off remembers a write. With that rule switched off, 400 seeds show no older answer there. So random seeds seldom reach the other two rules.
- Scripts do. It now reports two known issues by itself, which only the scripts' own assertions had shown: a node of former admins that is turned away, and strangers' later writes under slow clocks.
- One passing script spends 5 s in the first of those states, and excuses that one node meanwhile. It was first shortened to 3 s, which a reviewing model rightly refused. That review also found a new excuse that had leaked into the rule on majorities.

## Other loosened checks
| Check | Now |
|---|---|
| A `--dead` recovery may vanish | Only if one of those slots runs. That its log ranks higher is still not checked |
| A member that goes beside any order is not judged | Only if an order has named it. A drop must leave the floor, and the twenty seeds must drop someone |
| The admin may do without harmed disks | Never in the 300 seeds of the tests. Long runs only name such seeds |

The first check of the floor was wrong: a member is marked as silent before the registry knows whether it can be spared.

Not restored: "In the registry only" is still guessed from the leader's status, and an unseen founding is not matched to its order. The verdict on a recovery still passes over a node that is locked out of its disk.
