# `recover` counted nodes that could not know, and missed some that did

**Found by** model testers of recovery, of the store and of the promises, on real processes.

## How it showed
| Trigger | A plain `recover` |
|---|---|
| Two of three key nodes had empty disks, and the third an old one | Said "Done". An old password and a revoked client were back |
| Two nodes had the last write, and each one bad byte in another value | Said "Done", from the third node's older chain |
| Every node had one bad byte | Waited for ever |
| The registry had forgotten a revoked release, and so gave one disk key too few | Said "Done" and lost every write since, or waited for ever |
| A fenced node's replica stopped after the recovery | Left that node fenced for good |
| A revoked node with a broken enclave answered | Took its view, its era or its false head |

## Cause
"I can't tell" was reported as "I have nothing", and anyone could testify. A node with a missing value showed no chain, like an
empty disk. Once every member had answered, one with data was enough. A node that had opened only the files that it had keys for
took that for its whole state. And a node asked for keys only if its present view said so, which a rolled-back registry's did not.

## Fix
None of it needs a new format.

- A node with all its records shows its chain. Values heal from peers afterwards.
- A majority must *vouch*, however many answer. An empty store does not vouch once any block is known to have been anchored: a wiped node
  can get the secret again before the recovery begins.
- A fenced node keeps asking for keys, and shows no disk until it has been given them during this fence. It shows only a store that it
  opened with all of them, and opens it again otherwise. It first waits for that store's jobs, whose results would confuse the next.
- It reports to its best replica as well as to the one that fenced it, so any can lift the fence.
- A node has no say if the registry's present view bans it, or if the views of most witnesses do. That is worked out at each step, since a
  revocation may come to light only with the adoption.
- Only chains of the newest era compete. A longer chain that an earlier recovery had given up used to beat the present one.

## What did not work
Letting any one view silence a node: the revoked node's forged view then silences all the others.

## Cost
With a majority of disks empty, `recover` now needs `--accept-loss` although every member answers. A node that has had new keys since it
opened its store reads its disk once more during a recovery. Neither was timed.

## Tests
`crates/registry/tests/rules/witnesses.rs` and `crates/node/tests/rules/fence.rs`.

## Later: damaged records on every disk
The simulator's disasters often left no node with all its records. Such nodes can pool what they have, but not while they are fenced, so the recovery waited for ever. From format 4 a node also shows the
tip of a damaged state. If no state is whole and two or more are damaged, `--accept-loss` goes on from them, once. If that leads to no block, the next recovery names the states that are set aside.
`nodes_that_all_have_damaged_records_get_one_chance_to_pool_them`, in `crates/registry/tests/rules/losses.rs`, shows it.
