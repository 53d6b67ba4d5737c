# Two recoveries gave out one era

**Found by** model testers of recovery and of the promises, on real processes. No disk was rolled back.

## How it showed
A node was off during a recovery. The cluster then rotated its secret and wrote, and later lost everything but that node. The second
recovery, with `--accept-loss`, began era 1 again. Generation 1001 gave other keys than before, and versions repeated.

## Cause
A recovery added one to the highest era that it had heard of. That is the highest there is only if a majority vouches.

## Fix
A recovery with `--accept-loss` is treated like a restore.

- It skips 64 to 127 eras, by chance. So it passes the recoveries that it never heard of, unless one of those skipped too.
- From format 3 it moves the numbers of generations and named keys' versions to a random place, as a restore does. So even two such
  recoveries from one survivor give no number to two seeds, but for odds of about 1 in 500 million for each pair of numbers.
- Every recovery also counts the eras of the chains shown. A node may have stored a block of an era whose view it had not yet saved.
- A restore skips 512 eras, where it skipped 64.

The leader puts all of that into its commands, so no format changes.

## What was weighed
Eras can't simply be random, or read from a clock. Their order matters, and versions must stay below 2^53 for JSON, which leaves 8,192 of them. So the
skip shrinks as they run out, and never stops a recovery.

The flag decides, and not whether anything turned out to be lost. The view is adopted before any disk is read, and a needless skip costs only numbers.

## What remains
Two recoveries with `--accept-loss` from the same old survivor, of which the second hears nothing of the first, pick the same era once in 64 times, and the second may pick the lower. Secrets'
versions then repeat, or fall. Everything that either can see is the same, so only chance or a memory outside the cluster could part them.

## Cost
Generations and key versions have up to ten digits after such a recovery.

## Test
`recoveries_that_know_nothing_of_each_other_give_out_other_numbers`, in `crates/registry/tests/rules/witnesses.rs`.
