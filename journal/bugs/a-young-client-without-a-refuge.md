# A young client held its requests when its region went

**Seen** in the rig. `frozen.toml` had 53 late requests on seed 104, and many had waited 1,070 ms: a second, and a trip abroad.

**Cause.** A client has no refuge for its first 1 to 3 s. If its region goes then, its first derive takes about 320 ms. From 250 ms on, all its nodes were silent, which a crowd [takes for a deep queue](../noise-and-queues.md). So the next request was held for a second.

**Mend.** For the first second of a silence, a client that had no refuge when it began holds nothing. In `a_young_client_that_has_no_refuge_waits_only_for_its_dial` the longest wait was 1,093 ms, and is under 500.

## Not landed: a refuge on time
[It landed in 0.8.0](../mistimed-spares.md).

The first refuge is due after a second, but waits for the next upkeep, which comes every 2 s. Commit fcc925a3 wakes for it. With both changes seed 104 had 12 late, and [the table](../the-rig-at-0.7.0.md) has more runs.

It deals the simulated fleets anew, and two tests then fail. The differences are within their spread, and both hold only by the luck of seed 1:

| Seeds 1 to 5 | Bound | Without it | With it |
|---|---|---|---|
| `refugees_spread_to_a_farther_region_if_the_nearest_lacks_room`, % on time | Over 90 | 90.9, 86.4, 89.6, 90.4, 87.0 | 87.8, 88.7, 88.9, 85.9, 86.8 |
| `known_issue_clients_whose_own_nodes_fall_silent_together_are_slow_to_try_others`, s | Under 8 | 7.8, 8.5, 9.0, 8.8, 7.3 | 8.0, 8.1, 9.0, 7.6, 7.5 |

Their means miss the bounds too, so no replacement would be as strict. Make those two cases better first, and then land it.
