# An order said "Done" before any key node had saved it

**Found by** a model tester who began from the project's own records. The simulator's seed 47973 had shown it too.

**How it showed.** Three revocations said "Done", and every node obeyed. Then all lost power, and the registry its disks. After `recover`, two of the clients read
secrets again. Beside 500,000 revoked clients a rotation was lost in the same way.

**Cause.** "Done" meant that the registry had the order. A recovery rebuilds the registry from the views on key nodes' disks, and nodes put off saving a view
for 0.5 s, or 4 s for a large one. The manual told admins to repeat the last seconds' orders.

**Fix.** Each node reports the epoch of the view on its disk, at once when it changes. After an order the command asks the registry until a majority of members have
reported that epoch (`registry/src/desk/saved.rs`). A recovery hears a majority, and so one of them. If too few members store blocks, the order holds all the same, and the command
says "In the registry only". So a revocation bites as soon as before, and works while key nodes are down.

The wait is a call of its own, and not part of the order's answer. A long list of revocations is many orders and should wait once, and a rotation holds at a later epoch than its order's.

**What the first fix missed.** A model tester found two orders that change no view, so that there was nothing for nodes to save: a withdrawal, and `time set`. After a rollback of the registry a withdrawn escrow was carried out,
and a mended time was a day ahead again. Each now begins an epoch, so that the nodes notice a registry without it. The recovery then ends every waiting order. It also takes cluster time back if that is over a minute past both the admin's clock and most replicas'.
At first only the leader's clock counted, and the next tester showed one wrong clock setting a true time back, and another keeping a wrong one.

**Cost.** Format 4. An order's command waits for a sync on the key nodes, and up to the nodes' pause: at first [0.5 s for revocations in a row](revocations-in-a-row-took-half-a-second-each.md), and still 4 s with a million revoked clients. While key nodes are down it takes 1 s more.

**Tests.** `revocations_that_said_done_outlast_the_registry_and_a_power_loss` in `kedge/tests/forgetting.rs`. `a_withdrawal_begins_an_epoch_so_that_nodes_would_miss_it` and
`a_recovery_does_not_bring_back_a_time_that_the_admins_had_mended`, with the test after it, in `registry/tests/rules/branches.rs`.
