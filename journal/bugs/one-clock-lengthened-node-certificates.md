# One replica's clock made key nodes' certificates last for years

**Found by** model testers of access and of the promises.

**How it showed.** With one replica's clock 50 years ahead, a node that registered there got a certificate for 50 years. Its 30 days are what
bounds the use of a revoked node's key.

**Cause.** The replica took the later of cluster time and its own clock, since after a long outage cluster time catches up only once nodes are back.

**Fix.** It takes the later of cluster time and the time that most replicas' clocks have reached, and admits nobody until it has heard those.

**Cost.** None that shows: a replica now sends its vote when it meets another.

**Test.** Registry: `time::one_replicas_clock_dates_no_nodes_certificate`.
