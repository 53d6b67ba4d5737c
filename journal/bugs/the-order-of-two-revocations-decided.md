# The order of two CAs' revocations decided whether one revived the other

## Symptom
Found by a model, as a tester of [an earlier fix](a-bundle-revived-a-revoked-ca.md). After the advised "revoke both", restoring the bundle served the other CA's thief. A drill could not restore a true successor.
And a revoked bundle could not come back without its stolen intermediate, under any name.

## Cause
A CA that was revoked later passed for a successor, though one admin can date a revocation anew. And a revoked listing was the only memory of its keys, so it could not shrink.

## Fix
No date counts. A revoked CA comes back with an overlap only if all its keys have it, since the order can then mean nothing else.
From format 6, the roots that a revoked bundle comes back without stay revoked, each as a CA of its own.

## Cost and what stays
Of two revoked bundles that share only some roots, neither comes back whole: the order for the shared roots leaves the others revoked, and each needs its own `ca restore`. That is open. Before format 6, an intermediate can be dropped only while no other CA could be its root.

## Test
`login::revivals::no_bundle_gains_a_revoked_ca_or_one_under_it` and `a_retired_cas_successor_goes_on_rotating`.

## Also from that tester
- **ECDSA with SHA-512 hid an overlap,** since the parser can't check it and TLS can. Such a certificate now counts by the name and key id of its issuer. The test is `an_overlap_shows_whatever_its_signatures_hash`.
- **`ca restore` of an issuer's old name brought back a key** that its keeper had withdrawn under the new one. From format 6 that is refused, and a waiting proposal expires. The test is `a_stale_file_is_refused_under_a_former_name`.
- **A waiting bundle under a new name brought back a withdrawn root,** and one Kubernetes cluster's order ended another's proposal. A proposal went by `iss`, and now goes by the listings that share its keys. The test is the registry's `a_proposed_bundle_expires_only_with_a_listing_that_has_one_of_its_roots`.
