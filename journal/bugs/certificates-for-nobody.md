# Replicas signed certificates that reached nobody

**Seen** [at full size](../where-the-time-goes.md#the-second-table). 250,000 clients took 146 s to log in, 28,800 at a time. By subtraction they were given 1.3 million certificates, or 9,000 a second, which is about all that those replicas could sign.

**Cause.** A node keeps 128 petitions at the registry, and the rest wait in order. One limit of 2 s covered the wait and the ruling. In a long line each got its place just before its end, left, and was given up.
That freed its place for the next, so the places no longer bounded the replicas' queues. And a replica shed only what had waited for 4.5 s.

The rule was older than the openings, and a0ce5748 had about 2.6 certificates a client there. Probably TCP's handshakes had kept most of the crowd from the line: that run shed 475,000 of them, and the later one 2,500.

| Option | Verdict |
|---|---|
| Answer taps with "full" while the places are | It spares the handshake, but four addresses could then keep out every login |
| Let the client wait longer before a copy | A petition that a frozen replica has swallowed would make the first request late |
| **Bound each wait, and refuse** | Chosen: 1 s for an address's place, 0.3 s for the node's, and 1 s at a replica. The client already backs off for that refusal |

The price: one address's burst at one node now has 1 s to get in, not 2, and the rest try again. Vault's port counts as one address.

**Measured** with 400 logins a second for 12 s, on three nodes. All five replicas shared a core with four spinning processes. Both builds had 258fb042's clients, and ran in turn.

| First keys within 2 s, of 4,942 | Before | After |
|---|---|---|
| First pair | 2,093, from 6,803 certificates | 4,940, from 4,968 |
| Second | 2,426 | 3,838 |
| Third, in which neither was overloaded | 4,942 | 4,942 |

The test is `a_petition_that_finds_no_place_in_time_is_refused_and_costs_the_registry_nothing`. None holds the replica's own second.
