# `rollback` served a token after its end

**Found by** a model, as a tester.

**How it showed.** A secret with a lifetime was replaced by a lasting value. After that lifetime, a rollback served the old token with a new end, and that end then erased the whole history.

**Cause.** For an end that had passed, the plan gave the secret as long again as it had had left.

**Fix.** The secret is `lost`, and stays as it is. The first fix missed a replacement with a longer lifetime, under which the token was still served; another tester found that.
The second missed a rollback just before the token's end. By the rule that "an end that has moved later stays", the token got its replacement's end, and was served until then. A value that is written back now gets its own end. A later one stays only where the same value was renewed.
A margin of 10 s between two ends went too, since it let a lifetime stay that much shorter.

**Cost.** A rotated secret that is rolled back ends when it would have, and its history with it. The plan shows that time.

**Test.** `a_lifetime_that_is_over_does_not_begin_again` in `crates/kedge/src/service/rollback/plan/tests.rs`, and `test_a_rollback_keeps_a_later_end_only_for_the_same_value` in `python/tests/test_secret_lives.py`.
