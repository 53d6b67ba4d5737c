# A client that reached only a balancer stalled at each planned stop

**Found by** two model testers, one of them with HAProxy, a firewall and three regions.

**How it showed.** An agent that could reach its seed, but no node's own address, worked with one connection and no warning. Each planned stop of its node took it down for 7.5 to 11.8 s, and 70 to 122 of 300 derives failed.

**Cause.** Once it had a roster, the pool dialled only the roster's addresses. It went back to a seed when its lease had lapsed, and then half of the time.

**Fix.** A seed that has led to a member, and is no member's own address, is a *gate*. Until some member answers at its own address:

| Rule | Without it |
|---|---|
| A request that every link has failed dials the gate, beside any member | The stall, after a crash |
| So does the upkeep, when the last link is leaving or has an old certificate | The node closes before another is there |
| After the first miss, the client wants the nodes that it has, and gets a spare through the gate | It would want two that it can't choose. It never counts as warm, so old links stay open |
| Misses pause the dials to members, for up to a minute | They use up the credit that a fail-over needs |
| A spare that brings nothing new is put off likewise | A balancer that goes by the source address costs a handshake every 4 s, for ever |
| No link rests in datagrams | Its next stream would go to the node's own address |

The right column is by reasoning: the rules were measured only together.

**Why it keeps dialling members.** A gate looks the same as one node's other name, which many profiles have. If such a client's first dials meet dead nodes, it must not stay with its seed. So the first miss pauses nothing, a failed gate ends any pause, and a member's first answer ends all of this for good.
A client whose seeds are members' own addresses never has a gate, and the simulator's clients are such.

**Options that were dropped.**
- Sending every dial through the gate until a member has answered. A client with a named seed abroad would not find its way home.
- Only warning, or telling operators to advertise the balancer's address for each node. The manual already allows a balancer as a seed.

**Result.** Three nodes, ten derives a second through an agent, a debug build on a busy machine, one run each:

| Fault | Before | After |
|---|---|---|
| Two planned stops, and a balancer that chooses at random | 70 to 122 of 300 failed | None was late; the slowest took 17 ms |
| A planned stop, and a balancer that always chooses one node | 16 to 47 of 180 failed | None was late; 20 ms |
| The same, with a kill | A stall too | None was late; 25 ms |
| The same, with a frozen node | Not run | One took 263 ms |

**Left.** Such a client keeps no spare abroad. One that loses its way to the members only later still waits for its lease to lapse.

**Test.** `crates/client/tests/balancer.rs`.
