# Logging in

## Problem
40,000 instances each needed a certificate from an admin. Their platform gives each a token, but a token is a bearer credential,
and whoever trades it for a certificate can mint identities. Both are dangerous on a key node: one that was broken into and
revoked still has a good TLS certificate, and a client without a lease can't tell.

## Who signs
| Option | Verdict |
|---|---|
| Nobody: the token rides in a self-signed certificate, and each node checks it | Every node that the client dials sees the token, before any lease could say whether it is revoked |
| A CA key from the master secret | A broken node knows it for ever |
| Each node's own key, under a voucher from the registry | My first choice. Revoking the node must void what it signed, which cuts off a sixtieth of the fleet at the worst moment. A removed node signs on unless vouchers expire. The node still sees the token. And a renewed certificate has no token to fall back on, so a revoked release would lock its holder out |
| A lease whose nonce is the certificate's hash | Shows that some node was unrevoked then, but not which, so what it minted in advance stays good |
| The registry, with nodes as carriers | Chosen. Its code is never broken. The token is sealed to it, so it does not matter which node carries it, and no lease comes first |

The price is work on three or five machines that every request waits for. So it runs on other threads at a lower priority, and the
protocol's thread only queues a question. Clients could have gone to the replicas directly, but they need no route there today,
strangers' handshakes would share a port with the nodes' links, and a token does not fit the beacon's datagram.

A host can replay a sealed plea. The answer is then a new certificate for the same key, sealed for the same client, which is
harmless, except that one key and nonce would have sealed two answers. So each ruling has a salt.

On a cluster from before 0.3.0 the admins once held the registry's root. Nodes therefore take the registry's certificates only for a
CA where a threshold order allowed it, which is why renewals have a switch.

## A token as a URI
A second language of mappings, with claims and bound values, would have needed its own revocation, its own `app can` and its own
check on open connections. Writing the claims as a URI's segments reuses all three. The certificate holds no rights. It can't
match on a list of groups, which workload tokens seldom need.

A certificate is not cut short at its token's end: the kubelet replaces a token at 80% of its life, so a client could
be left with two minutes in hand.

## Renewal
It is for certificates that say so. Otherwise one that was issued for an hour would become perpetual at an upgrade. A renewal keeps its serial
number, against X.509's rule, since a thief would otherwise renew away from a revocation by serial.

## Rotating roots
Fetching a bundle from a URL would have had replicas trust the web's CAs, and their hosts' clocks. A keeper is a client that the
admins name, and it signs like a renewal. The registry checks its standing again when the command applies, since a host can hold it back.

## On record
The registry issues, but only nodes keep trails. A trail of its own on each replica would have doubled the audit's machinery. So each ruling has a short minute for the node that
carries it, which learns no more than it would from the client's first connection. A broken node could leave it out, as it could any read.

## Python
Its standard library can't make a key. A dependency would still have left HPKE and postcard to write twice, so it runs `kedge login`.
The same command renews a renewable certificate when that is due, so Python has one schedule for both.

## What it costs
`examples/logins`, for 10 s on 12 cores of a machine whose load was 100 to 140, with every process on it:

| Logins a second | Failed | Their p50 | Another client's longest wait | CPU ms a login: nodes, notaries, rest of the replicas |
|---|---|---|---|---|
| 1,000 | 0 of 10,000 | 17 ms | 53 ms | 0.76, 0.34, 0.13 |
| 2,000 | 28 of 20,000 | 3.4 s | 51 ms | 0.96, 0.36, 0.21 |
| 4,000 | 25,829 of 40,000 | 7.9 s | 69 ms | Not comparable, since many never arrived |

The machine could not carry the aim of 4,000, and I did not find whether the clients or the notaries' low priority gave out first. The
other client was never late. In my first try it shared the logins' threads, and two thirds of its requests failed, which said nothing of the servers.
It was the machine. With a load of about 30 and all 32 cores, the same code passed all 40,000 in 10 s: p50 7 ms, p99 27 ms, and 28 ms for the other client's longest wait.
Nearly half of a notary's time is X25519 in the `hpke` crate.

## Found afterwards
A restore from a backup makes a new registry, so every renewed certificate had an unknown signer, with nothing to fall back on. A CA now lists
the registries that may renew for it. `app can` judged a token's client without an issuer's key, and said no. A URI with an unescaped
character matched a `*`, so its revocation was "Done", which is the very fault that [one name](who-a-client-is.md) was to end.
