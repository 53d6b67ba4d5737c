# A request's cost

Part of [the journal](../README.md), newest first. `journal/index.py` writes this page.

## Decisions
| Entry | Release | Status |
|---|---|---|
| [What a fleet's request costs since 0.6.0, and what the fixes since 0.7.0 add](../what-the-fixes-since-0.7.0-cost.md) | 0.8.0 | current |
| [Lightly loaded nodes, and a far read's wait](../lightly-loaded-nodes.md) | 0.7.0 | current |
| [Checks without the leader](../checks-without-the-leader.md) | 0.7.0 | current |
| [Winning back what the fixes cost](../waits-for-memory.md) | 0.5.0 | current |
| [Reads wait as bytes, and marks wait for the next block](../reads-wait-as-bytes.md) | 0.5.0 | current |
| [Plain HTTP in one round trip](../plain-http-in-one-round-trip.md) | 0.5.0 | current |
| [One function answers a request](../one-way-for-a-request.md) | 0.5.0 | current |
| [Many watches](../many-watches.md) | 0.5.0 | current |
| [What a fleet's request costs](../a-fleets-request.md) | 0.5.0 | current |
| [HTTP/2's late bodies, the agent's wake-ups, and long reads](../wake-ups-and-late-bodies.md) | 0.3.0 | current |
| [A lease for plain clients](../a-lease-for-plain-clients.md) | 0.3.0 | current |
| [Plain derives without hyper's server](../plain-derives-without-hyper.md) | 0.2.0 | current |
| [One caller through each interface](../one-caller-through-each-interface.md) | 0.2.0 | current |
| [The cost of a plain derive, and the library's transport](../the-cost-of-a-plain-derive.md) | 0.1.0 | current |
| [The client port's threads, rounds and overload](../the-client-port.md) | 0.1.0 | current |
| [One confirm round for all client threads](../one-round-for-all-threads.md) | 0.1.0 | current |
