# Opening a session in datagrams

[The login](a-login-in-an-opening.md) has a page of its own.

## Problem
A client made three TLS handshakes over TCP, and then left them for [datagrams](datagrams.md). After two regions return, about four fifths of their packets are TCP for ten seconds.
TCP repeats its SYNs whatever a node asks, no pause reaches a client that is still dialling, and much of the library only rations dials. A session's first answer takes three round trips.

The aim was an opening with its first answer after one, and with every property in [the manual's table](../docs/internals/datagrams.md#the-protocol).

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
| A new client with a token: either design, [as built](a-login-in-an-opening.md) | 210 | 270 | 225 |
| A client with a lease and a spare: either design | 65 | 65 | 80 |
| A client with a lease and no spare: HPKE | 65 | 65 | 80 |
| The same: TLS in datagrams | 130 | 130 | 160 |

The round trips are 65, 80 and 140 ms, the client goes to the nearest region, and the time to notice the loss is left out.

So one trip wins only for a client with a lease and no session at that node. At home that is a millisecond. Abroad a client must keep a spare in either design: without, a dead region sends each survivor
10,000 openings a second. **So the chosen design misses the aim's letter.** Its first request leaves after one round trip, and is answered after two.

### Costs
Commit ebdb687b times bare servers on loopback, each design in turn, three times. It needs P-256 keys in place of `KeyPair::generate`, with which it ran for 1,100 µs and then panicked.

| To the first answer | Round trips | Packets | Bytes | Node's µs | Client's µs |
|---|---|---|---|---|---|
| TLS over TCP | 3 | 15, and 3 more to prove the path | 7,560 | 798, 563, 549 | 915, 680, 670 |
| TLS in datagrams | 2 | 6 | 5,547 | 482, 499, 526 | 544, 524, 629 |
| Two HPKE contexts | 1 | 4, and 1 to prove the address | 3,248 | 528, 496, 519 | 594, 541, 573 |

The two designs cost the same, since two signature checks and the hybrid exchange are nearly all of it. So the choice stands. Of 200,000 forged hellos 256 reached TLS, and each of the rest cost 1.2 µs.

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
the alerts and the audit record stay on TCP. A node with no time says so in 24 bytes.
A *tap* asks whether a node is there, and its answer brings the token. A client whose hello has lost a race *leaves*, with that token, which frees its place.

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

A flood's *packets* have a sieve of their own, in the kernel. It narrows at a quarter of the queue at which the sessions' does, and only while openings are an eighth of what is read. Otherwise a node that is full of sessions would shut out all new clients.

## The review
A model that had not written the carrier read it against RFC 8446 and rustls 0.23.49. Both ends export only in `ExpectTraffic`, so after the other's signature and `Finished`. No property was broken. These were mended:

| Find | Mend |
|---|---|
| A hello without a usable key share got a `HelloRetryRequest` as its welcome. The exchange and the signature then came with the finish, past the door | Only a full handshake is welcomed |
| A hello that the door turned away kept its place for 4.5 s. So 57 refused spares a second cost every client a trip | It has caused no handshake, and leaves its place |
| A repeated hello got nothing while it waited, so a client could not tell a busy node from blocked UDP | It gets a tap's answer |
| A reader that was 40 ms behind dropped finishes too, whose handshakes were paid for. That is the queue at which a full node aims | Only a hello is stale, after 160 ms, and is asked for again |
| A session had no shortest round trip, so the soundings were blind just when all sessions are new | The welcome and the finish give it |

## The client
| Problem | Answer |
|---|---|
| UDP may be blocked, and a first key must not wait long for that | Until an opening has worked, a tap goes with the hello, and TCP follows 10 ms later. A far node's answer to the tap still comes before TCP's |
| The datagram that names the app can be lost, and a link without that name would pass for another app's | The client takes no reply until it has the name. Its requests meanwhile are of a kind that gets the name again |
| A request can overtake the finish, and gets a reset | Resets are doubted until the greeting, and then all is sent again |
| A tester let welcomes pass, and no session's datagram. Each new opening put off the doubt of UDP, so a first request timed out | A client without a lease dials its oldest link once none has been let in for half a second |
| A refused certificate needs a stream before there is a roster | The link dials the address that led to it. So does one behind a balancer |
| A crowd's search in a stall sent four full datagrams a dial, and they waited for the node to wake | It taps, and sends the hello only to a node that answers |

## The model
`testing/models/src/opening.rs` has the node's places, tokens and credit, and a forger who repeats anything, sends from any address and has a certificate. It takes TLS as sound, so it says nothing of secrecy.
It has no login and no taps, a leave is a finish that fails, and a flight is one message. It is safe in 17 million states, and has a counterexample without each of its [eleven rules](evidence/models.md#what-each-rule-prevents).

## What a newcomer costs
`kedge-lab bench --arrivals 500 --seconds 6`, on an idle machine, in turn with 0.6.0. Both make 2.3 handshakes a client there.

| ms of the servers | 0.6.0 | With openings |
|---|---|---|
| With a certificate | 2.65, 2.84, 2.66 | 2.04, 1.66, 1.68 |
| With a login | 3.23, 3.69, 3.45 | 3.06, 2.55, 2.41 |

**The target of a third, 0.87 ms, is missed.** The handshakes alone are 2.3 times 0.5 ms, so it needs fewer of them, which no carrier gives. A client that kept its seed and no second node at home would make one. But a fleet shares a few seeds, and would pile onto them.

Those runs also showed a median first answer of 52 ms, where 0.6.0 had 13. A first lease now came in a datagram, and so waited for the renewals' beat. That is mended, and was not timed again. It may cost the replicas some more rounds.

## A flood
Three threads sent forged hellos to a node with a quarter of a core, for 10 s. All of a session's 312 reads were answered, and no session was ignored. That is one run, and none was made without the openings' sieve.

## What was not deleted
I had expected about 900 lines to go. But a fleet whose UDP is blocked still dials, and so does one beside 0.6.0's nodes. The simulated fleet's 49 tests ran once without each of three rules.

| Rule | Without it | Why it stays |
|---|---|---|
| `pool/ignored.rs` | A crowd returns too late after a cut in its own network | That |
| `shortened`, in `pool/dials.rs` | All pass | It keeps TCP from repeating a crowd's dials, which real machines needed. Try `repeats: false` in its place, in the rig |
| The pauses of spares | All pass | The client's own tests and the rig were not run without them |
| The roll call | Not run | It leaves dropped nodes after 0.9 s, and a search begins after 4 |
| `Kept`, `Staying` and the node's `Offer` | Not run | Without UDP a login would take a second handshake and a second round. A link that has needed a stream rests by its offer |

## Tests that moved
- The simulated deep queue's goodput was 0.103 on seed 1, and its floor 0.1. Seeds 1 to 5 give 0.088 to 0.121 without openings, and 0.088 to 0.117 with them. So the test now judges their mean.
- A crowd's client whose own nodes all fall silent put off its search by up to 16 s, since dials would swamp stalled nodes. It now taps after a tenth of that, and that test's limit fell from 18 s to 8.
- New random draws found an old delay. A lone client whose doubt of UDP was turned away by a node that had just stalled did not dial for 11 s. Only a crowd now keeps that pause.
