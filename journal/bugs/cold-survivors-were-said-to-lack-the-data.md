# After a cold start, survivors with every write were said to lack the data

**Found by** a model, as a tester of the fix for [empty blocks](an-empty-block-stopped-the-survivors.md).

**How it showed.** Two members of five missed some empty blocks before a power cut, and the rest never returned. `status` said that no node had the data, and advised `recover --accept-loss`.

**Cause.** A registry on probation let nobody step over empty blocks, since those that stored them might be the ones that would tell of a rollback. It made an exception while any member was being removed.

That rule was unsafe too. The removal of an unrelated node, or a leave that the old disks still showed, let a majority on old disks step and serve. And it never stopped old disks that happened to have the registry's head.

**Fix.** The rule is gone. The roll call now keeps a cluster that has started cold from serving until each member has answered or been given up, whether or not anyone steps. So the survivors step, and `status` names the silent members and their removal.

**Cost.** Where the admins have signed that no member is waited for, old disks that differ only by empty blocks now serve, as those that do not differ do. A plain `recover` that waits for the same members still bars their removal. `status` went on advising that removal, and now advises only what ends the recovery: `status_advises_no_removal_while_a_recovery_bars_it`. The tester's script still fails, since it wants service with no loss accepted, which the roll call rightly refuses.

**Test.** `cold_survivors_with_every_write_lack_no_data_and_wait_only_for_the_admins` and `old_disks_that_step_over_empty_blocks_serve_nothing_for_another_nodes_removal` in `testing/sim/src/dropping.rs`.
