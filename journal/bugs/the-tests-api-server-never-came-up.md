# The tests' Kubernetes API server never came up

**Found by** a run of all tests, in which it was not ready after two minutes. Its log was lost, so which of two causes it was is not known. Each was brought about on purpose, and each ends a program at its start, which that test did not notice.

| Cause | Evidence | Fix |
|---|---|---|
| A port that had just been free was taken | Linux draws such a port from 7,058. The test drew three, and in 40 of 100,000 trials two of them were the same. Any other test's listener could draw one too | A loopback address of its own, and fixed ports |
| etcd was slow to start | The two were started together. With etcd paused for 30 s, the API server exited after 20 with `context deadline exceeded` | It starts once etcd is healthy, and etcd syncs nothing. It then outlasts that pause |

**A wrong guess** was that another test's outgoing connection took the port. Linux gave 500 of 500 connections even ports, and 300,000 of 300,000 listeners odd ones. That guess led to the first fix, and left the second cause.

**The same kind.** Six other tests gave Vault, HAProxy, Prometheus or an agent a port that had just been free. `reserved_port` now keeps it bound, without listening. The program can still bind it by number, and none of 100,000 other draws got one of 20 such ports.

Each of Kubernetes' programs now has a log of its own, and so has the last answer of `/readyz`. A failed test prints the end of each.
