# Named keys

## The problem
A payments team could not erase one tenant's card data, since a derived key can always be derived again, and could not sign without
handing out the key. A use had to wait for no other region, and disabling had to bite within 10 s though hosts control every server's clock.
The options below were weighed on paper. Only the chosen ones were built.

## Where a key lives
| Option | Why not |
|---|---|
| In the registry's policy | Millions of keys would be in every view, and the registry must not read seeds |
| One secret whose value lists all versions | The sequencer reads no values. The first node would read, change and write it, and a retry at another node would rotate twice. |
| **A record in a space of its own, with one revision for each version** | A rotation is an effect that brings a seed, and retiring is Vault's kind of hiding. Copies, backups and compaction needed no change. |

The sequencer makes the seed, so a change is the same request however often it is sent, and receipts and idempotency keys work as they are.
The seed comes from the process's own random key, and not from the master secret, or destroying it would mean nothing.

A key's kind and state borrow the fields of a secret's details. New fields would have needed another layout in both the log and the index.

## A use under a lease
A derive needs only a view as new as the lease. A named key needs data too. The lease already named the head's height, for writes' ids. So the
request carries that height, and a node answers at once if it has applied it. Any lease that began after a disabling was acknowledged names a later head,
and the older ones end within 8 s by the client's clock.

That leaves a client that creates a key, and uses it at a node that is a millisecond behind. Two rules mend it. A refusal is never given under a lease: the
node confirms and looks again. And the client also sends the version of its own last change, so that its rewrap after its rotation gets the new version.

A plain client's one confirm, made before its body is read, stands in for a lease. The first draft made two.

## The ciphertext
AES-GCM with random nonces is good for about four billion messages under one key, which a busy tenant can pass, and no node knows the count. So each message has
its own key, from 24 random bytes. That costs one HKDF step, and 12 more bytes than a nonce. The header is in that step, so a changed version or salt fails like any damage.

The vectors were made in Python from the manual's words, and the Rust tests read them.

## Destroying
A lifetime would have let the sequencer erase the key by itself, and so let hosts that push cluster time destroy it early. As with apps, a second request confirms, and
the client's own clock must agree. Vault's delete is immediate. Here it only starts the wait, and Vault's clients are told that the key is gone.

## What it costs
An HMAC with one of 1,000 keys, through the library, against Vault's transit HMAC with one key, for each CPU-second of all servers. The machine was very busy.

| | Two runs of `kedge-lab compare --only vault3.http1,kedge3.hmac` | Three of `bench` |
|---|---|---|
| Kedge | 199,000 and 162,000 | 163,000 to 168,000 |
| Vault | 4,700 and 4,700 | |

That is 38 times, against an aim of 20, and a fifth of a derive's rate. Each use reads its seed from the page cache and makes an audit record. A cache of
seeds was not tried: it would keep a destroyed key in memory, and would be one more thing to invalidate.

## What the real clients showed
`vault write -f` sends the body `null`, which the agent refused. hvac, sops and a real Vault's auto-unseal worked at the first try.
