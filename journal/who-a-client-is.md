# Who a client is

## Problem
Revocations said "Done" while the client went on being served. There were two ideas of a name: the handshake's, which dropped
`?secret=` and took any URI, and the command's, which kept the suffix and had a list of things to refuse. Every miss was a
string on which they differed. Two more had the same shape in time: mappings were judged once, at the handshake, and a
proposal once, when it was made.

## What was done
`ClientUri::parse` and `Caller::of` are now the only way from a URI to a client, for the handshake, `app revoke`, `app can` and logins.
A revocation asks each listed CA whom it would make of the name, and is refused if none would make anybody.

| Question | Options | Chosen |
|---|---|---|
| A row `URI,stolen` matches a `*` mapping, so a client *could* have it | Refuse it only in the command; or also at the handshake | Both. Otherwise some client is served that no admin can name, which was one of the faults |
| An intermediate whose root is listed | The command refuses; match the intermediate's certificate by hash; match its key | Its key. A hash misses a second certificate for the same key, and anyone can make one from an ECDSA signature. The caller carries the keys, so it holds on a connection that is older than the listing |
| Mappings on each request | Match again each time; close connections; keep the handshake's CA by pointer | The pointer. While it is the same `Arc` nothing is matched. A narrowed client keeps its other rights on the open connection |
| What `app can --instance NAME` knows | Nothing: the role is only in a certificate that was issued offline | A list beside the admin's profile, and an error where that has no line and it matters |

Nothing can refuse a mistyped name that some client might have. `--certificate FILE` is the way round that.

## Proposals
My first design was a digest of the part of the view that an order replaces. It misses this: a role is widened by one of two equal
proposals, narrowed again, and the leftover finds the state that it was made against. So settings are also checked against the last
1,024 threshold orders, which the state keeps anyway. Revocations can't be: one admin makes them by the thousand, and must not be
able to make every proposal lapse. Their moments only rise, so the digest is enough, once a second revocation within one second moves it.

A withdrawal counts only for an order that carries the same admin's signature. If any admin could withdraw, one could block the rest.

Before format 3 the last signer's command does the check, on a view that lists no clients. There any revocation in the app ends a
proposal to restore, and a host that delays the order can still get past.

## Lapsing
Dropping an entry by cluster time forced a rule that every certificate ending before then is refused for ever. Ten days of wrong clocks
then locked out every short-lived certificate for a week. No bound on the damage helps, since hosts own the clocks. From format 3 entries
go only by `app prune`, at the earlier of cluster time and an admin's clock.

## A second master secret
A first start and a restore of every folder leave each server and admin in the same state, and a user's CA names no secret. So a
client with only that certificate and `ca.pem` can't be told apart in the two, and "the same key or none" needs memory from outside. The
one outside thing that an admin must bring back is the CA's certificate, so `ca add` leaves the hash beside it. Requiring `?secret=` in
every URI would be airtight, but SPIFFE forbids a query. Binding `ca.pem` to the secret would protect only clients that fetched it after the
genesis, and needs a second chain on every node.
