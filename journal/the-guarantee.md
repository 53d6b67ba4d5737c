# One guarantee against rollbacks

## The problem
Up to 0.6.0 the manual said what happens in each kind of rollback, and listed exceptions. No sentence said when a write is safe.
So each lost write led to an argument over whether it was a bug. The simulator's oracle had its own list of excuses, and that list had grown to fit the product.

## The sentence
It is in [the trust model](../docs/trust-model.md#the-guarantee). Each clause is there because a run without it loses a write:

| Clause | Without it | Shown by |
|---|---|---|
| No server was cloned | A twin stores the write, and the first process says truly that it has run on without it. Or the first replicas never start cold, and call no roll | `dropping/clones.rs`; the model's `NoTwins` |
| A member at that moment | Old disks can't name a node that joined later | The model's `OnlyMembersOfThatMoment` |
| Unrevoked | A revoked node could hold up every restart | Not modelled |
| Still has it | Every disk going back looks like a power cut | [The limits](bugs/limits-of-trust.md) |

## Two conditions that it needed
The roll call is skipped if most members have run on, and the others are no majority of the minimum. Members can lose their slots without hearing of it, so that is sound only if
no later write was on fewer disks than a majority of that minimum. I went through every way of losing a slot:

| Way | Stops at | Was that enough? |
|---|---|---|
| `leave_on_stop`, a drop, a revocation, an issuer's removal | The minimum | Only while nobody lowers it |
| `node remove` | One member | No |
| A new boot | It keeps the slot | Yes |
| The genesis, which can leave fewer than the minimum | The roll goes by the smaller of the two | Yes |

**`node remove`** now needs `--accept-loss` if what it leaves has a smaller majority than the minimum has. At the default of 3, that is one member.
Refusing everything below the minimum would be simpler to say, but it would put the flag on the commonest removal, one of three, which is safe.

**A lower minimum** counts once a majority has stored a block of its epoch. In the simulator, `node minimum 1 --drop-silent` with two of three members cut off lost a write without that.

| Option | Verdict |
|---|---|
| Refuse the order unless most members are live | They can be cut off a moment later |
| Keep the old minimum in the view, and the new one beside it | The roll call, the recovery's rosters, restores and proposals would each have to look at both |
| A new command, when the nodes' reports say that they have saved the view | An anchor already proves it, in the log and with no new message |
| **The view has the new minimum at once. The registry keeps the former beside it, and whatever takes a slot goes by the higher** | Chosen. Whoever reads a view errs on the side of waiting |

The price: with most members dead, lowering the minimum no longer brings a cluster back. `node remove` does.

**A third hole** showed in that review. The roll call did not count members that were being removed among the others. But `node remove --cancel`, or a leaver's next boot, makes them members again.
With three of five cut off, one leaving and one not, those two could store a write, and the three would skip the roll. They count now.

A recovery was [a fourth](bugs/a-recovery-adopted-a-lower-minimum.md).

## The oracle
`forks/guarantee.rs` is the sentence, clause by clause. The older checks stay beside it as further demands, such as that a node which joined later is heard. It is stricter than before in two ways:
a write that a node has only stored counts, and so does a member that was revoked after the moment to which the replicas went back.
Two seeds in three had the standing excuse, under which the sentence's second half never applies. Now one in three has, since more histories part under it.

## The model
`roll` has the rules above, and `kedge-models --steps roll/` prints a counterexample for each that is switched off. A cold start is one step in it, and it has no recovery, revocation or cancelled removal.

## Given-up writes that return
A run on real processes read writes that an accepted loss had given up, after every disk went back. No design avoids that without outside help:

1. A write is acknowledged at noon. The power fails at one, and every server starts again from its disk.
2. The same write. The disks are copied at one. At two the admins accept its loss. Then every server starts from the copies.

The servers have the same disks, and no admin's command runs. The first run must serve the write, unattended. So the second does. Admins' folders remember the loss, but no server can ask them.

The judge of that run allowed this, except in its last read. `_settle` moved the date of earlier losses to the end of the present disaster before it read, so they seemed to come after the rollback. A test of the judge showed that, and it is mended.
