# Guesses in the agent

## Problem
Across regions, several of Vault's and AWS's calls took a round trip more than the library's own, since each read before it acted. Benchmarks in one region hid that.
Caches also made their caller wait whenever an entry ended.

## Keys
A signature's method and form depend on the key's kind, and AWS's proofs name no version.

| Option | Why not |
|---|---|
| Read the kind beside the use | It mends signing, but a verification would still wait |
| Describe a key under a lease, or make the kind a condition of the use | Either needs a format, and a second path for format 6 |
| Remember the kind, and read it again after a mismatch | A P-256 key in the place of an Ed25519 key signs without an error, in the wrong form |
| **Remember the kind with its range of versions** | Chosen. A name's numbers are never given to other material, so the version in the result proves the guess |

A result outside that range has the key described again. It is used again only if the kind has changed, so a rotation leaves no second audit record.
A bad item costs only a read of the key's state, since describing 1,000 versions takes 25 ms. At Vault's port on a key node nothing is remembered: the request's own quorum check now covers both steps.

KMS's `Verify` used to refuse a key that was disabled elsewhere at once. It now does so within a lease, like every other verification.

## Writes
The agent remembers how its own last write left a secret, and sends the next on the condition that it still has that version. It keeps no value.

- A KV write needs the secret's kind, and with `cas` whether it equals a kept value, which must come back byte for byte. A keyed hash of each value's sorted JSON tells when it surely does not.
  My first idea was a flag for "all kept values are canonical". But nested JSON is stored as it was sent, so no form is canonical.
- `PutSecretValue` needs the note of versions and stages, and the agent has just written that. It can't know which old versions the sequencer dropped, and to leave out a kept one would lose it.
  So they stay listed, which readers pass over, and every tenth put reads. Only a put of a new current value goes this way, and any answer but a successful write starts over with a read.
- A read after each answer would have been exact, but no quicker for puts in a row.

A wrong guess costs a refused write, which the audit trail shows, and a third round trip. Two agents that take turns would pay that each time. So once another writer has come between, none is made until a read finds that it has stopped.

`BatchGetSecretValue` sends its one read beside the histories, and repeats it only if one name has failed it.

## Caches
A read in the second half of an entry's life starts a fetch beside its answer. An entry still counts from when it was asked for, so none is older than before. A steady caller makes up to twice the fetches.
A renewal that is refused ends the entry, and an outage leaves it.

## Batches of derives
A node gives an instance 4,096 keys until a quorum check has passed, which is what bounds a revoked client at a frozen node. So the limit is 4,096 keys a round trip at each node: 60,000 a second at 68 ms.
Batches of 1,000 in a row ask for 230,000, and must stall. But the check began only at 2,048, so that two batches fitted in a round trip, and not four. It now begins after each 1,000.

## Figures
Three regions with round trips of 65, 80 and 140 ms, on one machine of 32 cores, through hvac, boto3 and Kedge's Python client. 0.6.0 and 5e17d6a4 took turns, three runs each.

| | 0.6.0 | Now |
|---|---|---|
| Transit's sign, and `VerifyMac`: median, ms | 137 to 139 | 70 to 71 |
| Transit's verify, and `Verify` | 70 to 72 | 2.2 to 2.5 |
| A KV write with `cas`, and `PutSecretValue`, in a row | 142 to 143 | 72 to 76 |
| `BatchGetSecretValue` of two | 138 to 139 | 71 to 72 |
| A read each 60 ms under `--cache-secrets 2`: p99, ms | 70 to 71 | 3.8 to 7.3 |
| An encryption by alias each 60 ms | 72 to 73 | 4.6 to 5.7 |
| Batches of 1,000 derives, 20 ms apart: % over 30 ms | 18 to 20 | 0 |
| The same with no pause | 22 to 27 | 14 to 22 |

## The test
`python/tests/test_round_trips.py` counts the checks and writes that clients waited for, from the nodes' metrics. It takes the fewest of several tries, since renewals fall between.
It also showed that Kubernetes' `Encrypt` reads first, on purpose, and that a rotation does, for the key's kind.

## An answer that needs no write
A repeated put or delete, or a restore of a live secret, only reads. What it reads may be another caller's write that [no witness has yet](bugs/what-a-tester-found-in-witnesses.md).
So such a call now sends a write that is sure to be refused, whose answer waits for them.
