# Full disks

## Problem
Quotas default to 2 GiB an app, whatever the disks hold. With 320 MiB on each of three nodes, one app stored 310 MiB. Then
no block could be stored, so no anchor came: another app had 0% of its derives and reads on time, all 96 deletes failed,
and nothing came back without an operator. A delete is a write to the log, so a full log can't shrink.

## Who refuses
| Option | Why not |
|---|---|
| The node that takes the write, by its own disk | Every node stores every write, so one large disk would fill all the small ones |
| The sequencer, by its own disk | The same, whenever it has the large disk. It is what format 1 gets, having no message for more. |
| The sequencer, by the fullest disk | One bad host, or one disk that something else has filled, would stop all writes |
| The sequencer, by what two thirds of the members have | Chosen. Only members that are short send word, so a roomy cluster pays nothing. |

## Whom it refuses
Ranking apps needs a sorted list that changes with each write, and a line below which the rest are safe. The rule that
switches use for a shared buffer needs neither: an app may grow while it holds under four times the free room. The largest
is refused first, and however many apps flood, each leaves some room behind it.

A refusal is not remembered under its idempotency key, which would take the room that is lacking and make the refusal
permanent.

## Getting the space back
Garbage could hide in three places that compaction never looked: the segments since the last checkpoint, those with the
recent blocks (64 MiB), and the one being written (64 MiB). On a small disk they were most of it. Each now has an
allowance that follows the free space.

## What we left
- A file of ballast, removed when the disk fills. It helps only when something else fills a majority of disks at once,
  and costs its size on every node of every test cluster.
- Shrinking the audit trail with the disk. A host could then have old records thinned away by lying about the size.
