# The retry of a stage's removal reported a failure

**Found by** a model, as a tester, from reading.

**How it showed.** `UpdateSecretVersionStage` removed `AWSPENDING`, and its answer was lost. boto3's retry got `InvalidParameterException`.

**Cause.** The retry found no version with that stage.

**Fix.** It goes the way of [an alias's retry](an-alias-retry-reported-a-failure.md), whose code both now share. `CancelKeyDeletion` had been suspected too, and its idempotency key already covered it at format 6.

**Cost.** One idempotency key for each removal.

**Test.** `test_a_retry_of_a_cancellation_or_of_a_stages_move_succeeds`.
