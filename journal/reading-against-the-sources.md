# Read the code against what it relies on

## Problem

Tests check what their authors thought of. They miss a wrong belief about a library, and a schedule that no fault
generator makes. So the code was read afresh, apart from its writing, beside the libraries' source, the RFCs and the
promises. Every fault below was found by reading, while the simulator and the fault tests passed.

## The protocol

| Fault | How it came about | Fix |
|---|---|---|
| A write applied twice | Term t's sequencer answers "id too old". The node hears of term t+1 before it applies that block, and sends the id there, where it is not too old. Then it reads the old answer, and sends the write again under a new id. A host can age a sequencer's receipts by moving its clock. | That answer counts only from the newest term to which the id went |
| A revoked client could write for ever | The sequencer judges writers by its own view, and the registry took anchors from any epoch. Hosts that let anchors through, but no confirms, kept the old view alive. Reads were safe, since each confirms. | Revoking a client begins a term, and a term starts only under the view that came with it |
| A CA revoked during a recovery came back | A view keeps no trace of a removed CA, so adopting the nodes' view restored it | The recovery remembers it |
| A narrowed mapping did not reach open connections | The app and the right to write were fixed at the handshake | The sweep closes them. A host that freezes the clock can stop that, so a stolen identity needs a revocation |
| One app could fill every node's memory | Idempotency keys were outside the quota, and each lasts 15 minutes | As many as the quota has secrets, and at least 100,000 |
| Strangers could fill a server's memory | The limits were for each link, and 2,048 links may each hold a half-sent megabyte. The link limit counted processes. Parked acks weighed 256 bytes whatever they held. | All strangers share 1 MiB of unhandled messages and 32 places for large ones |

Two other fixes for the revoked writer were weighed, and neither built. Refusing anchors from an epoch before the
revocation still lets through the blocks in flight, which the sequencer may anchor later under the new view. Pausing
the sequencer whenever its view is behind costs a round trip at each epoch of a join storm. A new term is exact, and
costs the writes in flight one resend for each revocation.

Carried blocks held up. The registry moves the head only with the block in hand, results wait for a majority, a fetch
needs a slot and a round, and each block's key seals one message.

## The libraries and standards

| Read | Against | Found |
|---|---|---|
| `crates/consensus` | `raft` 0.7's storage and persistence rules, as [raft-library.md](raft-library.md) lists them | No mismatch. An ack that is released after its entry was truncated is only a late ack, which Raft allows |
| The store, the registry's log, credential files | POSIX durability | Files are synced before a rename and folders after it. A failed sync is written again from memory, or ends the replica. **But** a sealed file that a node found already right counted as durable, though its rename might be only in the cache. Its folder is now synced first |
| The three TLS verifiers | rustls 0.23 | Each checks the handshake's signature. Resumption is off at both ends, and so is early data. Server links offer X25519MLKEM768 alone |
| Client chains | webpki 0.103 and RFC 5280 | **webpki ignores key usage, and the path length of the CA that it trusts.** Both are now checked. It refuses a CA's certificate as a client's, and every chain with a name constraint on URIs |
| HPKE and every AEAD | A rollback or a clone | Each key comes from a salt drawn in this boot, or from the hash of its one message. **The audit trail kept its key after a rotation**, and now starts a new chain |
| Conditions, percent-encoding | RFC 9110, RFC 3986 | Weak tags, lists, `*`, 304 and HEAD are right. One difference is kept: a delete with `If-Match` of a missing secret gets 412 where the RFC asks for 404, so that a lost race always looks the same |
| The agent | Vault's KV v2, with the same tests run on Vault's server | **A delete was final, and Vault's is soft.** It now keeps both versions for 30 days |

Left as it is: after a failed fsync and a kill, Linux can show the next process bytes that never reached the disk. To
the protocol that is a disk that rolls back later.

Refusing Vault's plain delete would have been safe and short, but breaks every script that uses it. A tombstone in place
of the value would show through Kedge's own interface. Hence a copy under another name.

## Defaults

| Was | Now |
|---|---|
| `app revoke NAME` with `--instance` forgotten ended the app | A terminal asks for the name |
| Replicas on a revoked release ran on | They are shut out once a majority of slots votes with other releases. Stopping them at once would leave nobody to tell the nodes, or to upgrade against |
| A killed node's audit chain looked complete | A stop closes the chain, and `audit verify` names the open ones |
| The manual said to erase an absent slot's disk after `recover --accept-empty` | A wrong guess: a test showed that the group number from the admin's clock already outranks that disk. Only an unset clock defeated it, and is now refused |

The first rule for revoked replicas failed its test. A replica that boots refuses revoked ones, so it could not join
under a revoked leader. Such a leader now hands over as soon as another release votes.

## Dependencies

`./test` runs cargo-deny on licences, bans and sources. Advisories need the RustSec database, which comes over the
network, so `./test` leaves them out. They were last checked on 5 January 2027, against a copy of 21 August 2026; anything later is
unchecked. Three matched, and `deny.toml` gives the reason to accept each. The only vulnerability is in protobuf's
parser, which `raft` calls only for proposal messages, and Kedge never passes it one.
