# A confirm that was held back doubled a revoked client's keys

**Found by** a model's reading of the code.

**How it showed.** The docs promised that a frozen node gives a revoked client 4,096 keys at most. A host could hold back one answer of the registry from before the revocation, let the client take 4,096 keys, and then deliver it. The client got 4,096 more.

**Cause.** Each refill of the node's budget set every client's count to zero. A confirm vouches only for the time before it began. The client's own confirms heeded that, and refills did not. The node's budget of 2,097,152 had the same flaw.

**Fix.** Each round notes how much of the budget was spent when it started, and a refill returns only that. A client's count does not know when rounds start, but a refill's round always began after the refill before.
So a refill returns what the client had spent before the previous one. A busy client asks for its own confirm at half its allowance, as before, and so waits no more often.

**Rejected.** Dropping refills from the client's count. Then no count could ever be forgotten, since forgetting one returns its keys.

**The true bound is for each boot.** A host can boot its node, freeze that process, and boot again. The new boot replaces the old in the registry, but the frozen one never hears of it. So N boots that were admitted before
the revocation give N times 4,096 keys for each instance, and N times 2,097,152 in all. No design bounds N without also bounding honest restarts: a process that hears nothing can't know that it was replaced.

**Tests.** `a_confirm_that_was_held_back_returns_only_what_was_spent_before_it_began` in `node/tests/rules/serving.rs`, and `a_refill_returns_only_what_was_spent_before_its_confirm_began` in `service/src/allowance.rs`.
