# Keys' lives, and transit beside Vault

A model that wrote none of the fixes to keys wrote [both checks](../docs/evidence/key-lives.md) from the manual. For a fix of its own it later saw the lines where transit calls the client.

| Executable | Lives | Transit |
|---|---|---|
| 0.5.0 | 4 of 16 short ones differ | 39 of 1,200 requests differ |
| After the first fixes | 6 of 70 differ, besides two that were the check's fault | RSA with `associated_data`, and `datakey` with it |

## What they found
- KMS called a retired version's genuine signature or HMAC false. That had been suspected from reading.
- Transit encrypted with RSA and `associated_data`, which Vault refuses and can't open.
- `datakey` bound `associated_data`, which Vault passes over.

All three are fixed. The agent still takes `padding_scheme` for a cipher and a hash for Ed25519, where Vault refuses them.

## What the checks got wrong first
- A restored cluster is a drill, so its backups go into no other. The first lives took that refusal for a bug.
- Vault's handler crashes on an HMAC whose hash is `none`. That counts as a refusal.
- "Refused by name" needed a few synonyms: the agent says "digest" for `prehashed`.

An agent may lag behind another client's change for 10 s. Waiting that out would take most of the time, so each step ends with a change by the agent itself.

## Fresh lives
After those fixes, 600 ran: seeds 200 to 399, and 100 each from 1000, 1200, 1400 and 1600. A thousand were planned, but the machine's load average was near 180. For that reason 15 ended early, at a write in doubt.

Seeds 1269 and 1684 differed. A key had been restored `--as` another name, and KMS refused the copy's blob under the original's `KeyId`, with `IncorrectKeyException`.
The manual promises only the reverse, and the blob opens under its own key's id. So the check now allows that one refusal. Those two seeds were not run again.
