# A plain client could take a revoked node for a good one for 30 days

**Found by.** A model tester of the project's admitted limits.

**How it showed.** A node's certificate had 30 days left at any time. Whoever broke into a node could use it for that long against clients that check no lease.

**Cause.** Unmodified TLS has no proof of freshness, so some window is inherent. Its length was chosen with no reason.

**Fix.** Two days. Outages need no room: a node serves nothing without the registry, and renews as soon as cluster time or its own has moved by an hour.
Only clocks do. A certificate is dated by the later of cluster time and the replicas' clocks. A cluster that is over a day behind already refuses every
new client certificate, and a wrong time zone at the client adds up to 14 hours.

That caused a new bug, which a model tester found. When every machine's clock stepped three days ahead, no client could connect until the next hourly renewal, since
neither cluster time nor uptime had moved. A node now also asks, every 5 s, while its own clock says that its certificate has under a day left. That alone changed nothing, as its script showed: the replicas' votes
follow no step either. So the date is now what most of their wall clocks have reached. Below format 4 the 30 days stay, since 0.3.0's nodes renew by uptime alone.

The next model tester set two replicas' clocks ten years ahead, and got a certificate for that long. So those clocks were to count for at most 30 days past cluster time, which was the old lifetime.
A model tester found that this still gave 32 days, ten years after a restart of those replicas, and no usable certificate after a true step of 40 days. So that bound went. Now the date passes cluster time only as far as most members' clocks have too.
Hosts that have both majorities can push cluster time itself. A node whose clock alone was ahead asked every 5 s for ever. Its pause is now a sixteenth of its wait, and at most a minute. Doubling it kept clients out for 58 s when the replicas' clocks stepped 70 s after the nodes', as a model tester showed.

**Tried and dropped.** On paper: a few hours, which one wrong time zone would turn into a lockout.

**Cost.** Format 4. A client whose clock is two days ahead of the cluster's can't connect. Nor can one reach a node that has been without the registry for two
days: it gets a TLS error in place of 503. After an outage of that long, most key nodes' clocks must be right, or the admins must set the time.

**Test.** `machines_are_replaced_and_the_cluster_restored_with_no_key_leaving_home` reads the certificate's end. `a_step_of_the_clock_asks_for_certificates_until_one_is_good` has the rule for a step, but not its place in the node's loop.
`nodes_certificates_follow_a_step_of_most_replicas_and_most_members_clocks` has the date.
