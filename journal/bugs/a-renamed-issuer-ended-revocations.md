# Renaming a token issuer ended its clients' revocations

## Symptom
Found by a model, as a tester of 0.5.0. The manual says to change an audience by adding the issuer under a new name. A revoked client then logged in under that name.

## Cause
A client is revoked by the hash of its URI, and the URI starts with the admins' name for the issuer.

## Fix
A client is also looked up under the URI that each other listing of its issuer would give it. A node does that for each request, from the claims in the URI, and a replica at login, from the whole token.

The hard part is which listings are one issuer.
- **The same `iss`** is OIDC's answer. But Kubernetes clusters share a default `iss`, and StatefulSets repeat their pods' names, so revoking `db-0` in staging would cut off production's.
- **The same `iss` and a shared key** ends at the next rotation, and the revocations with it.

So two listings of one `iss` are different only while both are trusted and have never shared a key. "Never" needs memory: from format 6 the registry notes the twins whenever a listing's keys change.

## Cost and what stays
Once any URI is revoked, each request of a logged-in client scans the listed CAs. That was not timed. Revoking one of two clusters with one `iss` extends its clients' revocations to the other; the refusal names the URI to restore.
Before the raise, two trusted names part once they have no key in common. Where the new name has fewer claims, a certificate that was already issued lasts to its end.

## Test
`login::revivals::a_revoked_client_stays_out_under_each_name_of_its_issuer` and `an_issuer_with_the_same_url_and_other_keys_is_another_until_it_replaces_the_first`. Both fail on 0.5.0's executable.

## What a second tester found
Twins were not transitive, and went by a key's id, so a third name or another `kid` let the client in. From format 6 a twin's twins count, and the command finds twins by thumbprint.
It also showed that restoring a revoked name with other keys frees its clients under the second name. That stays: remembering the link would let one admin's revocation merge two Kubernetes clusters for good.
