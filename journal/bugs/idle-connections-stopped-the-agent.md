# Idle connections kept every new caller of an agent waiting

**Found by** a model tester, from what other servers' users report.

**How it showed.** A service that made a new Vault client for each request left each connection open. At 55 requests a second those filled the 4,096 places. New callers then waited for up to 80 s, on every socket, with `/readyz` at 200 and nothing in the log.

**Cause.** A connection kept its place for good once it had shown the token. Only [silent callers](silent-callers-took-every-file.md) made room.

**Fix.** A place is kept only during a request. The agent counts the connections that it closes, and warns once a minute. If every place is in a request or a watch for a second while a caller waits, its probes fail and its log says so.

| Which connection goes | |
|---|---|
| Strangers first, and then idle ones | Among thousands of idle connections, the only stranger is the last newcomer, whose request is still on its way. A burst would drive out its own |
| The oldest of either kind | A process without the token could close all of the service's connections |
| **The oldest of the larger kind** | Neither happens: each kind is sure of half of the places that are not in use |
| A shorter idle time | It only moves the rate that fills them, and a server that closes before its client loses requests |

**Cost.** One more lock and insertion for each request. A request that is sent just as its connection is closed fails, as at any HTTP server.

**Test.** `test_idle_connections_make_room_for_new_callers`, `test_probes_fail_while_watches_hold_every_place`, and `the_longest_idle_makes_room_unless_strangers_are_as_many`.
