# A client stayed with nodes that had been revoked or removed

**Found by** a model tester of the operator's tools.

**How it showed.** All key nodes were replaced, and the old ones ran on. A client that had no lease in between got 503 for 36 to over 95 s.

**Cause.** It asked the registry's beacon only when every link was *silent*, and a node that refuses answers pings. Even then, only one dial in four went to
an address that the beacon had named.

**Fix.** Once its lease has lapsed, a link that refuses counts as lost too. An address that the beacon names, and the roster lacks, is dialled first. Seeds that are in the roster get no turn of their own.

**Cost.** In an outage of the registry that outlasts the leases, clients ask the beacon once a second, as those that start then always did.

**Test.** `client/tests/search.rs`.
