# One way to look up names, connect and listen

## The problem
Model-written cases in private network namespaces showed five bugs with one cause: servers, admins' commands and clients each had their own code.

| Surroundings | What happened | Why |
|---|---|---|
| The first of two name servers is dead | No client connected in 45 s, and no admin could revoke | The resolver takes 5 s. A dial has 4.5 s, and the client threw the look-up away. Admins had the servers' cache, but a new one for each link |
| The cluster returns on new addresses | A running client never found it | It looked the replicas up once |
| A name also has an address that drops packets | Some commands failed | The client tried addresses in turn, under one time-out |
| Names have only IPv6 addresses | The cluster never formed | A named server listened on `0.0.0.0` |
| A pod's address is IPv6 | The agent failed its probe | So did the manifest's agent |

## The design
`crates/sockets` has one cache for the process, one race, and one meaning of `[::]`.

- A dial's clock starts after the look-up. With only a cache, a client among 60 nodes would time out at one cold name, shun that node, and try another cold name.
- A command looks all its addresses up at once, and starts its time-out when the first is found. The agent does not wait, since its probes must be answered.
- The previous answer stands in after 25 ms, where servers had waited 500 ms: a client that fails over has 250 ms. A slow but sound name server could then lose to an outdated address, so its answer joins the running race.
- Addresses start 100 ms apart, not 250, for the same reason. They are shuffled within a family, as the client's were, so that one name spreads clients.

Python has the same in `_addresses.py`, without the late answer and the shuffle. `getaddrinfo` takes no time-out, so it runs on a thread.

## Options not taken
| Option | Why not |
|---|---|
| A resolver library that asks all name servers at once | It would save the first 5 s too. But it bypasses `nsswitch.conf`, so names that work for every other program might not. Not built |
| `0.0.0.0` means both families, as in Go | An upgrade would open existing servers on IPv6, where their firewall may have no rules |
| Choose the family at `platform issue` | The admin's machine may resolve the name otherwise, or not at all |

## What is left
The first look-up still takes 5 s, so the library's and the agent's earliest requests can time out. A server's folder from an earlier release keeps its `0.0.0.0`.

## Tests
`kedge/tests/networks.rs`, the tests in `crates/sockets`, and `python/tests/test_names.py`.
