# Two rivalries that the simulated admin could not end

Disasters 8101378 and 8101380 failed at commit 258fb042 with "a recovery does not end". Both complained of other admins, so the first suspect was the admins' receipts. Those had no part in either.
In both the product refused rightly, and the manual's steps for rival admins lead out. The simulated admin did not follow them. With only that admin changed, each seed runs as before up to the step below, and then ends within its limit.

## It stopped every node in turn
In 8101378 the registry went back to a history with other admins than all seven nodes had noted. One node had a whole state, from a moment too early for the oracle to be sure that it had saved a view.
The admin takes a node's side only if it is sure of that. So it took the registry's, and stopped each node that `status` named, the one with the data too. Then `status` asked for a member, and it began again.

It now takes the named node's side if that has the last sound disk. The scene is `rival_admins_are_parted_although_the_last_disk_has_only_noted_its_own`.

## It brought the loser back each time
In 8101380 an admin's clock was five minutes fast at a plain recovery, which dates its branch by the latest clock. That history later lost a rivalry.
A founding is dated by most replicas' clocks, so for five minutes each one seemed older than the loser's branch. The loser so took itself for a node that [has served since](a-removed-stranger-stopped-the-cluster.md), and stopped the cluster in place of becoming a stranger.

That is the needless stop which one wrong clock may cause. Usually the next recovery hears the node and ends it. A rival can't be heard, so it recurs until the clocks pass that date.
The manual's last step moves a rival's `data/` away. The simulated admin started it with its data, which tests more, and usually makes a stranger. It still does so once, and follows the manual after the same node has lost twice.

Dating a plain recovery by most clocks would end this case, but a slow majority would then hide writes that an admin's right clock reveals today. I left it.
Disaster 9001546 had the same cause, with a clock an hour fast. The scene is `a_rival_that_a_fast_clock_has_dated_ahead_is_emptied_as_the_manual_says`.
