# Keys' lives, and transit beside Vault

A model that wrote none of the fixes to keys wrote [both checks](evidence/key-lives.md) from the manual. For a fix of its own it later saw the lines where transit calls the client.

| Executable | Lives | Transit |
|---|---|---|
| 0.5.0 | 4 of 16 short ones differ | 39 of 1,200 requests differ |
| After the first fixes | 6 of 70 differ, besides two that were the check's fault | RSA with `associated_data`, and `datakey` with it |

## What they found
- KMS called a retired version's genuine signature or HMAC false. That had been suspected from reading.
- Transit encrypted with RSA and `associated_data`, which Vault refuses and can't open.
- `datakey` bound `associated_data`, which Vault passes over.

All three are fixed. So are [three more fields](bugs/transit-took-fields-that-vault-refuses.md), which the check at first allowed.

## What the checks got wrong first
- A restored cluster is a drill, so its backups go into no other. The first lives took that refusal for a bug.
- Vault's handler crashes on an HMAC whose hash is `none`. That counts as a refusal.
- "Refused by name" needed a few synonyms: the agent says "digest" for `prehashed`.

An agent may lag behind another client's change for 10 s. Waiting that out would take most of the time, so each step ends with a change by the agent itself.

## Fresh lives
After those fixes, 600 ran: seeds 200 to 399, and 100 each from 1000, 1200, 1400 and 1600. A thousand were planned, but the machine's load average was near 180. For that reason 15 ended early, at a write in doubt.

Seeds 1269 and 1684 differed. A key had been restored `--as` another name, and KMS refused the copy's blob under the original's `KeyId`, with `IncorrectKeyException`.
The manual promises only the reverse, and the blob opens under its own key's id. So the check was told to allow that one refusal.

## A thousand clean lives
Of 450 more from seed 20000, seed 20012 met the same refusal in `ReEncrypt`. This time [the system was mended](bugs/a-key-refused-its-copys-blobs.md), and the allowance removed.

Seeds 30000 to 30999 then ran, on a build with the changes to keys of d3a59315. None differed, and none ended in doubt. After 250 the machine's disk filled and ended the run, so the two unfinished clusters' seeds began anew.
The fixes of 28f52844, to the audit trail, the agent's notes and the dry run, came later. Their build ran only the quick tests.

## A lost version
A model tester damaged one version of a key on every disk. `restore --key` then fails under that key's name, since the key can't be described, and an import replaces no value. It works `--as` another name.
No fix was tried, for lack of time. It needs a sequencer that knows which of a record's values is lost, and an effect that stores an older version's bytes anew.
