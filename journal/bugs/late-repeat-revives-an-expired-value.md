# A late repeat of a put brought an expired value back

**Found by** a model tester of the core.

**How it showed.** A keyed put was repeated 80 s later with its first attempt's `Date`. The old value had expired meanwhile, and `?version=previous` then gave it again, with no end.

**Cause.** A put keeps an expired secret's history if by its writer's clock nothing has ended, since the servers' clocks may be ahead. That allowed for a `Date` one minute old, but a keyed write's may be 15.

**Fix.** It allows 15 minutes for a keyed write.

**Cost.** While the servers' clocks are wrongly ahead, a keyed put drops the history of a secret that had under 15 minutes left.

**Test.** `lifetimes::a_late_repeat_of_a_keyed_put_brings_back_no_value_that_has_expired`.
