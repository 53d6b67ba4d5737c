# A write from a lost future

## Problem
A write's id holds a *birth*: an anchored height from before its first attempt. A sequencer that has every receipt above the birth,
and none for this id, concludes that the write is new. That assumes that the write can only be in a block above its birth.

A recovery can lower the head, while a client still retries an id from before it. The write then landed below its birth. A sequencer
that had restarted or copied the state since had no receipt for it, saw a birth that was recent enough, and applied it again.
We found this by reading, and a scripted node then applied one id twice. 3,000 simulator seeds had not shown it.

## Options

| Option | Verdict |
|---|---|
| Put the era in the id | Changes a frame, and leaves 0.1.0's clients exposed |
| Leave the write undecided until the log passes its birth | Unanswered forwards end a term, so any client could end terms with a high birth |
| Refuse it as too old | The client may then take a new id, while a late copy of the old forward applies once the log has grown |
| **Refuse it, and tell the client that the outcome is unknown** | The client keeps its id, and the write applies once or never |

## What it was not
The search began with simulator seed 13, which applied a retry twice after a recovery at 32d0ea2. That was another fault. Its clocks
were wrong from the start, and a block with five effects followed the recovery, matching five writes with idempotency keys before it.
With only a51dba9's change to the sequencer put on that commit, the block is empty and the seed passes.
