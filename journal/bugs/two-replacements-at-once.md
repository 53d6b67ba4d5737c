# Two replicas were replaced at once, and the registry lost its quorum

**Found by.** A model developer, by reading. The test then showed it.

**How it showed.** Two `registry replace` orders for different slots of three arrived together. Each found that its slot could be spared, and both passed.

**Cause.** Who votes is known only to a replica, which judges an order before it goes into the log. The log did not hold it to that moment.

**Fix.** From format 4 the command names the replicas among whom it was judged. The log passes over it, with no record, if they have changed. Its
replica then judges it again, and refuses.

**Tried and dropped.** On paper: making that list the order's basis. Proposals for several slots that wait for signatures would all have lapsed with the first.

**Cost.** Format 4.

**Test.** `trust::of_two_replicas_that_are_replaced_at_once_only_one_can_be_spared`.
