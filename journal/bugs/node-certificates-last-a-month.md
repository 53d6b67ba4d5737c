# A plain client could take a revoked node for a good one for 30 days

**Found by.** A model tester of the project's admitted limits.

**How it showed.** A node's certificate had 30 days left at any time. Whoever broke into a node could use it for that long against clients that check no lease.

**Cause.** Unmodified TLS has no proof of freshness, so some window is inherent. Its length was chosen with no reason.

**Fix.** Two days. Outages need no room: a node serves nothing without the registry, and renews as soon as cluster time or its own has moved by an hour.
Only clocks do. A certificate is dated by the later of cluster time and the replicas' clocks. A cluster that is over a day behind already refuses every
new client certificate, and a wrong time zone at the client adds up to 14 hours.

**Tried and dropped.** On paper: a few hours, which one wrong time zone would turn into a lockout.

**Cost.** A client whose clock is two days ahead of the cluster's can't connect. Nor can one reach a node that has been without the registry for two
days: it gets a TLS error in place of 503.

**Test.** `machines_are_replaced_and_the_cluster_restored_with_no_key_leaving_home` reads the certificate's end.
