# The retries of two AWS SDKs applied twice

**Found by** a model tester, from the sources of AWS's SDKs.

**How it showed.** With the headers of PHP's SDK, a repeated `CreateKey` made a second key, and a repeated forced delete erased a secret that had been made again in between.

**Cause.** The agent knew a retry by `amz-sdk-invocation-id`, and named that header in two places. PHP's SDK and Android's call it `aws-sdk-invocation-id`.

**Fix.** One function finds the id under either name. Those SDKs don't mark a first attempt as the others do, so each of their calls may be a retry. That costs one more round trip, and only where the call would be refused as already done.

**What can't be mended.** Version 2 of JavaScript's SDK sends no id. Taking equal requests for one call would merge two `CreateKey`s that are both meant, so the manual names it instead.

**Test.** `test_a_repeated_forced_delete_applies_once`, under both names. PHP's SDK itself was not run.
