# A revoked client still derives at a frozen node

It is now a limit of the trust model, which an app can [avoid at a price](../derives-without-leases.md).

## Symptom
Found by a model, as a tester of the promises. A host stops a node's clocks and cuts it off from the registry. A client that is then revoked repeats its old stamp, and gets its app's keys 30 s later.

## Cause
A leased derive is answered from the node's own state. That node gets the same inputs whether the request comes before the revocation or after it, since the host owns its clocks and the client its stamps.
So each answer that waits for no message from outside can be had later. Only a round that begins after the request rules that out.

## What was tried
| Way | Result |
|---|---|
| No allowance, so that every derive waits for a round | Built, by setting the count in `service/src/allowance.rs` to 0. The expected failure then gets no key, so this closes it. It also ends leases: across three regions every derive would wait 65 ms or more in place of about 1, and none could be answered while the registry elects a leader |
| Answer at once only what this instance has had under a round | On paper. The client would learn nothing new. But clients keep their keys, so nearly every derive is a first one, and would wait as above |
| Ask a peer in the same region | On paper. One accomplice can freeze both |
| Have the client show a fresh lease | On paper. Freshness needs the node's clock, or a nonce from the node, and then the client makes the same round trip |

With the first, the simulator's `fleet::outage` tests passed, and so did the six `cuts` tests that were run to their end. It was not timed on real processes, and the other tests were not run.
It was left out because a derive is due in 250 ms also during elections and cuts, which leases are for. That is a trade, and no proof that the bug must stay.

## What stays
Up to 4,096 keys for each instance and frozen boot. The frozen view has only the rights and generations of its time, so the client gets no key that it could not have had before.
A second model checked that by reading: a peer's message of a later epoch is parked until the node has that view, and so the revocation. No later generation or key's version gets past that.
The one exception is a key whose decrypts the admins have leased. Its 16 decryptions can be of later ciphertexts.

Under the brief's hosts nothing cheaper closes it. Key-node hosts may all be hostile, so no peer's word counts, and a quorum that the revocation must meet spans regions.

## Test
`known_issue_a_node_that_hears_no_news_derives_for_a_client_that_claims_a_lease`.
