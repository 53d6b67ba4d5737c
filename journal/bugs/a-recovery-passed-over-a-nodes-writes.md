# A recovery passed over a whole node's writes

**Found by** the simulator's disasters: seeds 972, 13586, 15133 and 15762 of 20,000, on 9290ed2d.

**How it showed.** `recover --accept-loss` offered to lose acknowledged writes that a running node had in a whole state. The loss was shown, but nothing said that `--keep` would have saved them.

## Causes
| Seeds | Cause |
|---|---|
| 15133 | The recovery first sorts out the chains that it may not pick by itself, and then asked whether any *remaining* chain has a lost write. A node whose view was in both histories, and whose writes were only in the registry's, had been sorted out |
| 13586, 15762 | So had a state of which a founding gave up the last few writes. It has all the earlier ones, and the only other disk was far older |
| 972 | Chains were ranked by the version of their highest anchored block. The registry remembers where a term ended, but not the version there. So the longer chain had no version, and ranked below one of 7 blocks |

My first guess for 972 was the second cause, since the traces look alike. Logging the candidates showed that the long chain was among them.

## Fix
The question now covers every whole state that is heard, and names a node of each side. Chains rank by the highest version that is known of any of their anchored blocks.

## What I rejected
- Going on from the partly given-up state. That brings back writes which the admins agreed to lose, and perhaps a deleted secret.
- Asking only if that state's *shared* writes go further than the other chain. Where they end is known only from the node's saved view, which can lag. So any higher version asks, which at worst is one needless question beside a loss.

**Tests.** `the_admins_choose_…` (two) in the simulator's `rollbacks/scripts/rivals.rs`, and `of_two_old_chains_the_longer_is_kept_…` in `registry/tests/rules/foundings.rs`. A script for the last passed without the fix: it needs a block stored beyond an anchor that the node has not heard of.
