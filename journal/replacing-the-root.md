# Replacing the registry's root

Every admin of 0.1.0 and 0.2.0 had the registry's root, and an old copy of a profile still opened it after the raise. With it one could sign a
replica's pass, dial a key node, and hand it a view that trusted one's own CA. No position on the network was needed. The root's public half is in
the cluster's id, so I had taken it to be fixed for good.

## What the root vouched for
| Use | What its thief gains | Now |
|---|---|---|
| Replicas' passes | Everything: nodes believe a replica's link | The pass is needed, and is not enough |
| The CAs | Any client's name, where logins or renewals are on; a key node's, to clients | Replaced |
| Views' seals | Nothing: views come only by replicas' links, and from attested nodes in a recovery | Stays |
| Leases, the beacon, the petition key | Nothing without a node's certificate | Stays |
| Disk keys | Nothing without that platform's key | Stays |
| Audit keys, the admin log's | What every admin could read | Stays |
| The key of a first log | A forged log, for a replica's host | Only in clusters that began at format 3 |

So two of seven uses mattered, and they need different things.

## Options
| Option | Why not |
|---|---|
| Split the root m-of-n among the admins | Old shares stay good, so it needs a replacement anyway |
| Nodes check the policy back to admins' signatures | The policy also changes without them: lapses, keepers' keys, generations. And it would not stop a forged head or roster |
| A chain of whole roots, each signing the next, pinned by all | Every signature changes key, so leases and the beacon need two, for old clients. A replica that was away, or wiped, has no pass that anyone takes, and must still be known by something else |
| The same, signed by the admins | No safer: one who has not pinned the new root still takes the old, forged chain or not |
| **Know a replica by its platform, and replace only the CAs** | Chosen. The "something else" of the third option is the whole answer for servers |

Key nodes already showed each other their platforms' evidence in the handshake. Replicas now do too.

## Which replicas count
Taking only the pinned ones would strand a node that was away, or an issuer's folder, once all had been replaced. So one also counts if the present admins, or their
heirs, certified it and it never lost a slot. Both halves are needed: whoever ran `init` had all the first admins' keys, and a former replica's certificate is good for ever.
The check is made at each message, since a link may be older than the news. What a process knows is in a file beside the trust root, as its data folder may be wiped.

While writing this I found a second way in. In a cluster from before format 3 an attestation has only the authority's signature, whose key `init` also wrote. With it and the first
admins' keys one could register as a true node's platform, and show peers a platform of one's own. Replicas of such clusters now require the two to be the same.

## Where a later root lives
In the registry's log it would be lost with the registry's disks, and every client that trusted it shut out after a `recover`. In the view, sealed to the
replicas' platforms, it is on every key node too, and there is no state between two roots: one command adds it, whole. The order and the making are separate commands, so that
the order's effect is the same at every replica. A root that was made for an earlier order is refused, as a replica may have left in between.

## Clients
Cross-signing the new CA with the old would let one chain serve all, but the first CA forbids intermediates, and I recall that not every TLS library exempts a self-issued one. I did not test that.
TLS 1.3 lets a client name the CAs that it trusts, so a node keeps a certificate from each root and picks. Handshakes stay the same size, and older libraries never break.

Clients' own certificates can't be ended with the root, or the replacement would be an outage. So retiring is a second order. A renewal does not move a certificate to the new root,
since a forged one would move too.

## What stays
An old disk, an old executable and an old root together are the old cluster, and no later order reaches them.

I first wrote that later data was safe from this. It is not: a hostile host can delete the file that says who the registry is, and the first root still gives the keys to today's disk. Taking
disk keys from later roots would close that. But a node keeps its view a moment after it acts on it, so the loss of the registry's disks in that moment would lose the root that its data
had just been written under. That needs a third step, in which a majority has kept the root before any disk uses it. It is not built.

## A run by the manual
A cluster of 0.2.0 with three admins was upgraded, and given new admins, three new replicas and three new nodes. Five roots later the earlier ones were retired. A client of 0.2.0 derived throughout: 595 requests, none failed.
The tests had found two mistakes first. `app issue` went on using `client-ca.key` just after its retirement. And a replica that hung up on nodes without evidence left an old release with no word of why.

## What a review found
Three holes were found by reading, and a fourth while mending them. The tests had used only orders that the command drafts.

- **The drafter chose what a retirement revoked.** The order listed the client CAs, because the registry's state does not know the trust root's. With an empty list the others signed
  "retire the roots", `status` fell silent, and `client-ca.key` still opened every app. The order now has only a number. The replica that checks its signatures adds the first CA's hash, and
  the registry finds the rest. Refusing a short list would have needed the same code, and the list too. `status` now also looks at the CAs, so it warns again after `ca restore`.
- **A retired root was nobody's root.** A node looked a certificate's signer up among the roots that count, so a retired one had no number, and passed the check on numbers. Its revoked client CA hid
  this until `ca restore`. The lookup now covers all roots. A renewer from before a restore counts as root 0, and ends with it.
- **The drafter chose the renewers too.** The order to allow renewals carries their CAs, and reads only "with renewals". A replica now refuses one that is neither a root's nor on that CA already.
- **"Nothing without a node's certificate" was true of leases, and I took too much comfort in it.** A revoked node keeps a certificate from every root that it lived under. The manual made its last root before it revoked the old
  nodes, so an old profile and an old node's folder could pose as a node to clients that had moved. The manual now replaces the root after that, and `node revoke` says to. A root at each
  revocation would help no client until it is repointed, and would let one admin add roots without end. Signing leases with the newest root would close this without a further root. It is not built.

One gap is left. A restore starts the roots afresh and keeps each revoked CA's renewers. So `ca restore` on a restored cluster revives a root that the old cluster had retired, until the new one retires its first.
