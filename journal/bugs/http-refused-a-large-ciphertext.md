# HTTP refused a large ciphertext from elsewhere

**Found by** a model, as a tester of the fixes to named keys.

**How it showed.** `POST /v1/use` refused 200,000 bytes, although the manual promises 1,000,000.

**Cause.** Its body had kept the limit of 256 KiB.

**Fix.** It has a batch's limit, 2 MiB.

**Cost.** None.

**Test.** `test_a_large_ciphertext_opens_over_http` in `python/tests/test_key_import.py`.
