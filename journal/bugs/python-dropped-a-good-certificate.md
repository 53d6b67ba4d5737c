# Python gave up a good certificate for a refused one

**Found by** a model, as a tester of the clients.

**How it showed.** The certificate's file was replaced by another cluster's. Each request failed and the watch ended, while an agent on the same file went on.

**Cause.** `Client.direct` took any file that could be parsed.

**Fix.** It first asks a node for its status with the new certificate, and keeps the old one if that is refused.

**Not chosen.** Falling back after a 403 would send a request that the new app's role forbids to the former app.

**Cost.** A request waits for that handshake, for 1 s at most, and once a second while the refusal lasts. If that node does not answer, the new certificate is taken. `Client.login` does not make this check.

**Test.** `test_a_refused_certificate_does_not_replace_one_that_works` in `python/tests/test_whole_calls.py`.
