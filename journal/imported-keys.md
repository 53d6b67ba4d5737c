# Keys from elsewhere

A platform whose cards were under Vault's keys had to decrypt and encrypt every one before it could move, and could not keep a signing key that partners had pinned.
So named keys can now be imported. The options below were weighed by reasoning; only the chosen ones were built. Vault's layout was read from backups that Vault 2.0.1 wrote.

## What a version stores
A version's value was a seed of 32 bytes, from which each key is derived. No seed gives a chosen key, so an imported version stores the key itself, its algorithm, and Vault's separate HMAC key.
That is always over 32 bytes, so the length in the record marks it as imported, even while it is retired and can't be read. Stores, state copies and backups needed no change.
Private keys are kept in PKCS#8, with room for RSA of 4,096 bits.

## What it encrypts with
| Option | Verdict |
|---|---|
| Only decrypt, and rotate during the import | Takes a number that Vault may also give out |
| Derive a seed from the key, and encrypt in Kedge's layout | No limit on messages. But an instance that still uses Vault can't read what a moved one wrote, and there is no way back |
| Encrypt as Vault does | Chosen. It keeps AES-GCM's limit of 2^32 random nonces until the first rotation |

Vault's ciphertexts name their version only in the text before them, and start with a random nonce. The agent does not know which versions are imported, and asking would cost a round trip.
So it adds a header unless the bytes already start with a seed's header for that version. One nonce in 2^40 does so by chance, which among a billion cards is one chance in 1,100 of a lost card.
The node therefore goes by what the version stores: an imported one takes such bytes whole. `core/tests/named.rs` has one.

Kedge binds Vault's `context` as associated data. Vault ignores it unless the key is derived, so binding it would have refused the old ciphertexts of any client that always sends one. Each imported version says which of the three rules it follows.

## Many versions
An effect brings one value and repeats the whole record. In one block, 1,000 versions would be 500,000 revisions, or about 20 MB.

| Option | Verdict |
|---|---|
| Allow about 200 versions | A key that was rotated daily for a year does not fit |
| One value for all versions | Each use would read them all, and retiring or dropping one would need rules of its own |
| Eight versions in a write, each write starting with the last one's end | Chosen. A write is at most 320 KB of records. The same rule makes a repeat harmless, and takes in a later backup |

The overlap also guards the key. Without it, whoever may manage a key could append material that they know, and read all that is encrypted afterwards. The sequencer compares the keyed hashes in the record, so it reads no disk.
The first draft compared with `has_hash`. A seed keeps only four bytes of its hash, so 2^32 writes would have matched one. Imports keep and compare all sixteen.

## Numbers
A key whose newest version was written since the last cold start counted on by one. After a rollback and a second import, a rotation would have reused the lost rotation's number. So an imported version counts as not having leapt.

One guess was wrong. A failover can leave a reservation of version 1 behind, and after an import of versions 1 to 3 it seemed that a rotation would make a second version 2. A check was added, but its mutation survived:
the rotation is decided again once its own reservation is anchored, and then sees that the key has passed it. The check is gone, and its test stays.

## Not guessed
A file of 32 hexadecimal digits is a valid AES-128 key in hex, and a valid AES-256 key as raw bytes. A wrong guess shows only when data fails to open, and a key's name stays taken until it is destroyed. So `--encoding` is required.
