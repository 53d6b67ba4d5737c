# Making the threshold guard the keys, and not only the rules

At 0.2.0 one person could open a cluster in five ways, whatever its threshold:

| With | They could |
|---|---|
| What `init` wrote | Sign as every admin |
| Any admin's profile, or a replica's folder | Open the registry's root, list a key of their own as a node, and be handed the secret |
| A proposal for a node, a replica or an issuer | Read that machine's private key out of it |
| The authority's key | Attest their own process under another machine's certificate, which is public |
| `client-ca.key` | Be a client of any app, on no record |

The fourth was not in the docs. I found it while asking what a holder would have to check: the authority's verdict replaced the platform's
signature, so nobody after the authority ever saw that.

## No admin holds the root
The plan was to split the root m-of-n among the admins, and to share it anew when one leaves. But old shares stay good, so every
departure would also need a new root. Then I looked at what an admin used it for. The guide said `recover`; the code used it only to seal it
to a new replica, and that order needs a quorum of replicas anyway. So the registry does the sealing, for a platform that the threshold has certified,
and admins hold nothing. A share would also have been useless with every replica's key gone: only pinned platforms can form a group.

`init` still makes the root. A distributed generation would take a live ceremony between replicas that have no trust root yet. Instead `init`
signs with the key of the machine that it runs on, and the admins' `proposal sign` refuses unless that is one of the cluster's servers.

## Holders check their peers, in the handshake
Checking only the request for the secret is not enough: blocks go to every process in the view, unasked, with their values.

| Option | Cost |
|---|---|
| Evidence in the view | About 600 bytes a node in each whole view, and every node checks every other: 40,000 chains at 200 nodes, also in the simulator |
| A hello message between nodes | New state in the protocol, and a wait before the first block to each child |
| **Evidence in the link's certificate** | Chosen. Three to five signature checks for each link, on the handshake's thread. Older releases pass over the extension |

Two things went wrong in the first design. Links were found by key alone, so a listed thief could have dialled as an *admin*, whom nobody vets,
and been sent a node's mail. Messages to nodes now have a route that only vetted links are on. And each succession of admins adds 300 bytes or more to
an endorsement, twice, while a handshake has 64 KiB. The evidence now only counts them, and the verifier fills them in from its view and checks them.

## Clients' certificates
A CA for each app, held by its certifier, would give the right app by app, but no record: it signs offline. So the CA's key is the registry's, and a
certificate is an order in the admin log. The price is that `app issue` needs a quorum, in those clusters only.

## What was left
Whoever had the root could still write any policy, and so reach an app's keys, and I held that it could not be replaced in place.
[That was wrong](replacing-the-root.md).

## Swap
Locking the secret's page would miss its copies in HKDF's state and on stacks. `mlockall` gets them all, but the allocator can then give nothing back,
and under a finite limit a later allocation fails. So it is used where there is swap, and only once the limit is lifted. Only the warning has been seen to work: the
development machine has no swap, and may not lift its limit.
