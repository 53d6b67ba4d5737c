# Opening a session in datagrams

**Only the design and its model are in the product's tree.** [What is built, and what is left](#what-is-built), is at the end. Nobody but its author has reviewed any of it.

## Problem
A client makes three TLS handshakes over TCP, and then leaves them for [datagrams](datagrams.md). After two regions return, about four fifths of their packets are TCP for ten seconds.
TCP repeats its SYNs whatever a node asks, no pause reaches a client that is still dialling, and much of the library only rations dials. A session's first answer takes three round trips.

The aim was an opening with its first answer after one, and with every property in [the manual's table](../docs/datagrams.md#the-protocol).

## The candidates
| Design | What its specification or source says | Verdict |
|---|---|---|
| Noise `NKhfs`, by `snow` 0.10.3 | `hfs` is "unofficial/unstable", at revision 1 of 2018. `snow` says that it has had no formal audit, names only Kyber-1024, and wipes none of its state. `IK` would need clients' keys to be Diffie-Hellman keys, which certificates don't hold | Not built |
| HPKE alone, with the answer under an export (RFC 9180, "Bidirectional Encryption") | "Not forward secret with respect to recipient compromise in any mode" | Fails a property |
| **Two HPKE contexts** | The first is to a listed X25519 key, and carries a new X-Wing key, the certificate, a signature and the request. The second is to that new key, with an export of the first as its PSK. Each context is RFC 9180's. Their joining is ours, X-Wing is a draft, and the `x-wing` and `ml-kem` crates say that they have never been audited. HPKE has no defence against a replayed context | The rival |
| rustls's QUIC interface | It hands out bare handshake messages and keys, so we would seal the handshake's packets ourselves. It has no `Acceptor`, by which a node reads a hello before it spends anything. 0-RTT needs a ticket from that process | Not built |
| **rustls's ordinary records, cut into datagrams** | TLS 1.3 asks only for bytes in order, and holds against an attacker who controls the network (RFC 8446, section 1). So the carrier needs no cryptography. rustls takes requests, and exports keys, only once it has checked the client's `Finished` | **Chosen** |

I began with the one-trip design, and with the QUIC interface as its rival. Both were wrong guesses.

### The listed key costs a trip
An opening in one trip must know the node's key first. A new client, or one whose nodes have restarted, learns that only from a beacon. TLS needs just the address, so its first trip runs beside the beacon's,
or beside the round for the lease. And no client may send a request before a lease or a quorum's beacons list that process.

| The first key, in ms, by arithmetic, with this region lost | us-west | us-east | eu-west |
|---|---|---|---|
| A new client with a certificate: either design | 205 | 145 | 220 |
| A new client with a token: either design, [as below](#the-login) | 210 | 270 | 225 |
| A client with a lease and a spare: either design | 65 | 65 | 80 |
| A client with a lease and no spare: HPKE | 65 | 65 | 80 |
| The same: TLS in datagrams | 130 | 130 | 160 |

The round trips are 65, 80 and 140 ms, the client goes to the nearest region, and the time to notice the loss is left out.

So one trip wins only for a client with a lease and no session at that node. At home that is a millisecond. Abroad a client must keep a spare in either design: without, a dead region sends each survivor
10,000 openings a second. **So the chosen design misses the aim's letter.** Its first request leaves after one round trip, and is answered after two.

### Costs
**Neither design has been timed,** since losses of data were still being mended. So the choice rests on the trips and the properties, and the program that would time both is still to be run.

| To the first answer | Round trips | Packets | The node's public-key work, besides the certificate and the client's signature |
|---|---|---|---|
| TLS over TCP, as today | 3 | 14 in an earlier trial, and 3 more to prove the path | An X25519 key and exchange, an encapsulation, a signature |
| TLS in datagrams | 2 | 6, by count | The same |
| Two HPKE contexts | 1 | 4 by count, and 1 to prove the address | An X25519 key and two exchanges, an encapsulation |

I expect their CPU time to be close. That trial had 449 to 512 µs for a bare node's TLS over TCP, and 348 to 351 for a one-trip opening. It did not tell TCP's part from TLS's.
If HPKE's proves far below TLS's in datagrams, weigh the two again.

### What one trip would have given up
- **The first request's secrecy.** Its path and context would be under X25519 alone, and a key that lasts the boot. Whoever later reads that node's memory has the master secret too, and so the first *answer*, however that was sealed.
- **Replay without a memory.** A node would have to remember each opening, and refuse older ones than it remembers, by a stamp that is no server's clock.
- **The formats.** `Roster::hash` covers each entry, and 0.6.0's clients compute it. So format 7 would need a second roster hash in `LeaseTerms`, the key in `RosterEntry` and in the beacon's `Finding`, and a second boot key in the attestation, since the present one receives the master secret.
- **One way from a certificate to a caller,** and one verifier of handshakes that others review.

## The design
A session needs **no listed key and no change of format**. Leases and beacons already list the hash of the key that signs the handshake.

| Flight | Datagrams | Holds |
|---|---|---|
| Hello | 2, padded to 1,200 bytes | The `ClientHello`, with today's offers: the need, the format, the pinned secret and a lease's nonce |
| Welcome | 2 | The node's flight, and a token for this opening and address |
| Finish | 1 | The token, the client's certificate and signature, and its first requests as TLS data |
| The answer | 1 | In the session, which both export as they do today |

A datagram has the opening's id, then `ffffffff` where a session has its number, a kind, a place, the flight's length and the token. Only the client repeats, and whole flights.
A node of 0.6.0 takes a hello for a lost session's, and returns its id. That *declines* it, and the client dials at once. A node also declines a certificate that it refuses or can't judge, so
the alerts and the audit record stay on TCP. A node with no time says how long to wait, so pauses reach new clients.

| Property | How it is kept |
|---|---|
| Hybrid forward secrecy | It is the same handshake. Nothing secret goes before the finish, names included. A node forgets an unfinished one after 4.5 s |
| No replay | A recorded finish fits no later handshake, and the node forgets a handshake with its finish. A recorded hello gets a welcome, as on TCP, and is charged to nobody |
| No reflection | A welcome goes only once as many bytes have come from that address. A finish counts only with the address's token, and then proves the session's route |
| Revocation | The welcome names the process, as a connection's handshake does. Unless that is listed, the finish asks only for a lease. Each request is authorized as now |
| Forged hellos | At most 256 openings from unproven addresses are unfinished. Forged ones never finish, so they hold those places, and cause 57 handshakes a second. The rest get 24 bytes with a token, which costs a true client one trip |
| Hellos from true addresses | They wait at the same door as connections, where addresses take turns, off the reading thread. An address holds no more of the 4,096 places than it leaves free |
| Paths with a small MTU | A full datagram goes each way before any request, which replaces today's probe. If none comes, the client dials |

A hello that fails keeps its place until it expires. Otherwise forged hellos that fail late would have no bound.

Not settled: a flood's *packets*. They count as junk does today, so past the reader's capacity the sieve ignores settled sessions beside them. The kernel's filter can tell an opening by its mark, and should drop those first.

### The login
The plea stays inside TLS, and goes in the finish. Beside the hello it would save nothing that the following does not, and the token would lose its hybrid, forward-secret wrapping, and could be replayed by any observer.

1. The finish has the plea, and the new key's signature over the TLS exporter, with the plea as its context.
2. At format 7, `Minute::Certified` also gives the node the certificate, which is no secret. The node checks that signature against it, and identifies the caller as ever.
3. The client sends its first requests as soon as the beacons list the node, without waiting for the ruling. The node keeps one datagram of them until it has the caller.

That is two trips and the plea's round. At format 6 the client shows its certificate afterwards, as today, which is one trip more. The petition key must come with the welcome or the profile, or it costs another.

## The model
`testing/models/src/opening.rs` has the node's places, tokens and credit, and a forger who repeats anything, sends from any address and has a certificate. It takes TLS as sound, so it says nothing of secrecy.
It has no login, and a flight is one message. It is safe in 17 million states, and has a counterexample without each of its [eleven rules](../docs/evidence/models.md#what-each-rule-prevents).

## What is built
These commits are beside the product, each on the one before. No client uses them.

| Commit | Holds | Checked |
|---|---|---|
| 86911531 | The carrier without I/O, in `core/frames/datagram/opening`: the pieces, the client's `Knock` and the node's `Lobby`. Ten unit tests, three mutations, and the fuzz target `opening` | The fuzz target passes its brief run. **The unit tests and the mutations have never run** |
| eba512c3 | The node's side: `front/datagrams/openings.rs` and `front/tls/flights.rs`. It shares the door, the verifier and the first hints with connections | Seven new tests pass on a real client port, with real TLS and UDP, as do the port's other rule tests. None has been seen to fail, and all have one thread |
| ebdb687b | `testing/openings`, which times TLS over TCP, TLS in datagrams and **the HPKE rival** | It passed clippy before its files were split, and **has never run**. It is not meant to land |

Those seven show a first key in the second trip, a lease that is fetched from the hello on, and a welcome no longer than its hello. They also show that a recorded finish, one from another address, a wrong key and an unlisted CA get no session.
The carrier has no cryptography, so it has no known answers but its own bytes.

### Left, in this order
1. **Run what has not run.** The timing needs a network namespace of its own: `cargo build --release -p kedge-openings`, and then `unshare -n sh -c 'ip link set lo up; target/release/openings'`.
   Then **a review by someone else,** against RFC 8446 and rustls's source. It is owed before any of this lands.
2. **The client.** `Connection::dial` opens in datagrams unless a stream is needed, and returns with the welcome. The first flush makes the finish. Until the node is heard, each repeat sends the finish and then the requests in the session,
   and the session's reset is ignored, since a request can overtake the finish. It dials if it is declined, or hears nothing in two tries, and remembers blocked UDP for all its nodes.
   A seed's link needs a way to a stream before it has a roster, and the hint that names the app can now be lost.
3. **The simulator's nodes,** which hand the client a pipe and keys today. Then the kernel's filter, and a flood beside settled clients on real processes.
4. **One spare.** A second node at home can be opened when it is needed.
5. **The login,** of which nothing is built, and then the runs with real round trips and a limit on packets. No gain in late requests, or in a new client's whole cost, is shown yet.
6. **The deletions,** each after a run without it, and the manual's pages on datagrams, logins and fuzzing.

| To delete | Lines | Since |
|---|---|---|
| `pool/ignored.rs`; `Dial::shortened`, the `repeats` flag and its test, and the pauses of spares in `pool/dials.rs` | 190 | No kernel repeats a hello, and the node states the wait |
| `pool/roll_call.rs` | 100 | A client can try another node for two datagrams |
| Most of `pool/search.rs`, and `may_dial_spare`, `hasten_spares` and `need_of` in `pool/upkeep.rs` | 200 | The same |
| `Path::probe`, `Connection::offered` and `has_answered`, and the node's `Offer` | 120 | A session is never made by a stream. The node's part stays while 0.6.0's clients are served |
| `notary/nearest.rs`, and `Kept` and `Staying` in `driver/login.rs` | 230 | The first welcome is the nearest, and the login's session is the first link |
| The credit for dials; `Need::Extra`, and the spares' beat | 60 | A hello spends what a hedge does |

Those counts are estimates from reading. Where UDP is blocked, a whole fleet still dials, so that case must be run before the first and last rows go.
