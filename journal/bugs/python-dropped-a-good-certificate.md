# Python gave up a good certificate for a refused one

**Found by** a model, as a tester of the clients.

**How it showed.** The certificate's file was replaced by another cluster's. Each request failed and the watch ended, while an agent on the same file went on.

**Cause.** `Client.direct` took any file that could be parsed.

**Fix.** It first asks a node for its status with the new certificate, and keeps the old one until some node has accepted that.
The first fix took a node's silence for no refusal, so the next model tester got it to take a bad file by restarting a node.

**Not chosen.** Falling back after a 403 would send a request that the new app's role forbids to the former app.

**Cost.** A request waits for that handshake, for 2 s at most, and once a second while the refusal lasts. `Client.login` does not make this check.

**Test.** `test_a_refused_certificate_does_not_replace_one_that_works` in `python/tests/test_whole_calls.py`.
