# The beacon

## Two problems
- A client whose seeds had all been replaced could never connect. Only the registry's addresses outlive the nodes.
- With the leader's region cut off and 700 new clients a second, 5,911 of 6,097 late derives came before their client's first
  answer. [The floor](a-new-clients-first-answer.md) for TCP, TLS, a confirm and a derive in a row is 335 ms, and a derive has 250.

## Options for the first answer
Computed for a client in us-east, with us-east cut off. It must use us-west (65 ms), whose own quorum needs eu-west (140 ms).

| Design | First derive | Why not |
|---|---|---|
| The node confirms from the TLS hello on (0.1.0) | 335 ms | |
| The same over QUIC or TCP Fast Open | 270 ms | Still late. A cookie or a second transport. |
| The derive goes with the hello, sealed under a key that the registry releases to members | 270 ms | Still late, and a key agreement at the registry for each client |
| The client asks each replica over TLS | 305 ms | Three round trips of 80 ms, and 3 to 5 handshakes at the registry for each client |
| The same over bare TCP | 225 ms | 360 ms for a client in eu-west, whose quorum is 140 ms away |
| **One signed datagram each way** | **195 ms** | 205 and 240 ms for the other two regions |

Only the last is on time from everywhere, since the quorum then overlaps the node's handshake and is never the longer of the two.
So a handshake of one round trip was not built: it would save 65 ms that no deadline needs.

A lease names a whole roster, which no datagram holds, and fetching it would cost the round trip just saved. So the query says which
addresses the client is dialling, and the answer lists the members there. That stands in for the lease until the real one comes.

## Who must answer
The first version copied a replica's confirm: the leader, and a quorum in its term. It left every new client late through the
election, 0.8 s. A lease needs less than a read does, though. It needs only that no revocation of *this node* was committed, and any
committed command is in the log of some replica of any quorum. So a replica answers if nothing in its unapplied log could change the
members or the voters, and the client believes what a quorum with the same voters all list. No leader is involved.

The price is that a replica with an order in flight takes no stand. Under a stream of orders the beacon is silent, and clients
start as they did before. The consensus tests check at every commit that no quorum stands for a state without it.

`testing/workloads/shocks/leader-region-cut.toml` at 4% of its rates (28 new clients a second, 9 nodes), on a busy machine, one run each:

| Build | Late derives of 215,768 | New clients' p99 |
|---|---|---|
| 0.1.0 | 68 | 678 ms |
| The leader's quorum (86fc343) | 15 | 334 ms |
| Any quorum (f579a2d) | 6 | 317 ms |

Five of the 15 were 250 to 260 ms, long after the election. That was my own retry budget: refusals at home had spent it just as the
far link came up. A new link now restores it.

## Where the addresses go
A new `registry` key in the profile was the obvious place, but 0.1.0's library refuses unknown keys, so every newly issued profile
would have broken services built on it. They are seeds with a mark, `registry@HOST:PORT`, which that library takes for dead seeds.

A client asks only after its first seed has failed or been slow, so the registry's steady load does not grow with clients. A query is
padded to the size of the longest answer, and one signature covers up to 64 answers.
