# `rollback` served a token after its end

**Found by** a model, as a tester.

**How it showed.** A secret with a lifetime was replaced by a lasting value. After that lifetime, a rollback served the old token with a new end, and that end then erased the whole history.

**Cause.** For an end that had passed, the plan gave the secret as long again as it had had left.

**Fix.** The secret is `lost`, and stays as it is. The first fix missed a replacement with a longer lifetime, under which the token was still served; another tester found that.

**Cost.** None.

**Test.** `a_lifetime_that_is_over_does_not_begin_again` in `crates/kedge/src/service/rollback/plan/tests.rs`.
