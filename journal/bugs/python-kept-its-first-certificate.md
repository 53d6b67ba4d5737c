# Python's direct client kept its first certificate, and hid a refusal

**Found by** a model tester of the clients.

**How it showed.** Three ways. `Client.direct` never read a replaced PEM, and was forbidden for good once the first had ended. When a mapping was taken away, reads were `Unavailable` and a watch stayed
silent for ever. With only replicas as seeds and a silent beacon, `Client.login` threw away each new certificate.

**Cause.** It made one TLS context. Its list of the alerts that refuse a certificate was shorter than the library's. And one login that named no node emptied the list of nodes, after which each counted as a failure.

**Fix.** It looks at its files once a second, as a login does, and keeps the old certificate while they are unusable. Requests and watches move to the new one. The two lists of alerts are the same. An empty list of nodes replaces none.

**Cost.** Three `stat` calls a second, while it is in use.

**Test.** `python/tests/test_certificates.py`, and the last lines of the wrapper's test in `test_upkeep.py`.
