# One address for Vault's clients

**Problem.** A trial by a payments platform found no address for External Secrets, Vault's CSI provider, Vault Agent or CI plugins. The client port wants a certificate, and an agent is one app on one machine. The only way in was to edit 40,000 pod specs.

## Where it runs
| Option | Verdict |
|---|---|
| A shared agent as a gateway, which the trial suggested | No. Every app's secrets would pass through a server that nobody has attested |
| The client port, with the certificate optional | No. The node must decide whether to hold bytes back before it knows whether the caller has a certificate. And a firewall could not tell the two kinds of caller apart |
| A second port on each key node | Built |

The translation is not written twice. The crate `vault` has the forms, the reads and transit's uses, and asks a trait `Source` with six methods. The agent and the node each implement it. The agent keeps the writes.

## Tokens
A revoked node knows the master secret, so a token can't be a MAC under it. The registry signs it, with the newest root's key, after the same checks as for a certificate (`notary/logins.rs`). It holds the URI, the issuer, the issuer's key, the app and its end. A node makes a `Caller` of it, so roles, rates, revocations, twins and the audit trail needed no new code.

- A certificate as the token was rejected: certificates are no secrets, so a second kind would have to be kept apart everywhere.
- The token names its app, which a certificate does not. If a mapping moves its client, Vault's clients would read another app's secrets under the same paths, and nothing in their protocol could tell them.
- Vault's `role` is the app's name. Ignoring it would have the same effect as above.
- The mount path is the issuer's name. Guessing the issuer from `iss` is ambiguous just where it matters, since two Kubernetes clusters can have the same.
- Tokens can't be renewed. Vault Agent logs in again when one nears its end, and when an error says `invalid token`.

## No token is read before a quorum check
The client port checks after the head and before the body. Here the secret is in the head, and TLS 1.3 lets it come with the handshake's last message, which rustls decrypts in the same call. So the check sits under TLS (`front/vault/confirmed.rs`): bytes that have arrived wait as ciphertext for a confirm that began later.

My first thought was one confirm when a request starts to arrive. A host could then send one byte, let the confirm pass, freeze the node, and deliver the token after the revocation. So each part has its own confirm, and they overlap.
The last of them also serves for the request's first read, so a read still takes one round trip (`a_read_waits_for_one_confirm`).

The price: a node that has no confirm can't answer, since it would have to read the request. It hangs up. An answer sent blind, before the client's last handshake message, would reach Go's client before its request, which it treats as an error too.

## `revoke-self`
External Secrets' source shows that it logs in, reads, looks its token up and revokes it at each refresh. So this is no rare event.

| Where the ended tokens live | Verdict |
|---|---|
| In the data, with a lifetime | No. Quotas, watches, backups and rights would all need an exception, and cluster time erases nothing by itself |
| In the policy, with the revoked clients | No. Each would copy the policy, and a recovery would count it as an admin's order that may be lost |
| In the registry alone, asked at each request | No. Every read would be a petition |
| In the view, beside the policy | Built |

- They are kept by the minute in which they expire, so a change copies and hashes one minute, and a lapse drops whole ones. At most 4,096 a minute and 1,024 an app: under 1 MiB at the usual 15 minutes, and 4 MiB at an hour.
- The leader gathers them for 250 ms, so callers can make at most four epochs a second. A node saves a view that differs only in them once in 10 s.
- The answer waits until the view has it, and [most nodes' disks show that](bugs/an-ended-token-came-back.md). Answering at the commit and folding it in later would be quicker, but then a host's timer would decide when it bites.
- No recovery has to merge them. A token names its *series*: a hash of the port's last opening, the era and the corrections of the time. A recovery, a `time set` and a closing thus end every token, and clients log in again. That also stops a token from lasting for days because it was issued while the clocks were ahead.
- A cold start keeps the series. Programs that log in again only by the clock would otherwise be locked out for 15 minutes after a power cut.
- The closed port is a `Subject` with a standing, like a revoked CA. So recoveries and restores keep a closing by the rules that they have.

## No writes
An agent keeps a write that timed out from applying after its repeat, by its memory of that write. Behind a balancer the repeat reaches another node, and Vault's protocol has no id for it. So writes are refused, by name, and so is the key that a first encryption would make.

## Callers that have not logged in
They run on the client threads, in a line of their own with one app's share. A thread takes a new one only while requests wait for less than 10 ms, so the rest stay in the kernel's backlog. A refused request ends its connection. All of the port's logins count as one address among a node's 128 places.

One node with one client thread, on a busy shared machine. 128 threads flooded it for 6 s, three times for each kind, while one client derived keys at the client port and connected anew for every 50.

| Flood | A second | Derives' 99th percentile | Slowest | Over 250 ms |
|---|---|---|---|---|
| None | | 7 to 10 ms | 17 ms | 0 of 3,512 |
| Handshakes with bad tokens | 470 to 580 | 26 to 40 ms | 50 ms | 0 of 1,218 |
| Handshakes with bad logins | 385 | 33 to 44 ms | 64 ms | 0 of 1,060 |
| Connections that send nothing | 5,600 to 11,200 | 21 to 37 ms | 73 ms | 0 of 2,011 |
| For comparison: handshakes without a certificate at the client port | 210 to 380 | 62 to 1,058 ms | 2.1 s | 7 of 653 |

No derive failed. So the new port gives strangers less hold on a node than the client port does, where a client's new connection presumably waits among theirs.
