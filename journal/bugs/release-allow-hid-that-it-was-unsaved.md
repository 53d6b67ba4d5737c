# `release allow` hid that only the registry had its order

**Found by** a model tester of the operator's tools.

**How it showed.** With the key nodes down, it said "Allowed", and its JSON had no `"saved": false`. After `recover` the release was deprecated again.

**Cause.** It dropped the order's report, and made its own. No other command does.

**Fix.** It passes on what that report says.

**Test.** `revocations_that_said_done_outlast_the_registry_and_a_power_loss` in `crates/kedge/tests/forgetting.rs`.
