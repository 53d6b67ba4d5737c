# Ten tasks from the manual

A model that had never seen Kedge did ten tasks with only the README, the manual and `--help`, on the build of 258fb042. All ten succeeded.
The servers ran on one machine's loopback addresses, so the install guide's `ssh`, systemd and DNS steps were not tried. The OIDC tokens were made locally. The hot path's client was chosen by reading, and not measured.

| Task | What stumbled | What changed |
|---|---|---|
| Quick start, with curl | Nothing | |
| Three regions, three admins, witnesses | The table of ports had no witnesses. "Each command" needs a second admin, but a revocation does not | Both are corrected |
| A read-only role | The only example was of a share, with write rights. `--read` can't list. With several admins, an admin's `app issue` is refused | The page opens with this task, and names the delegate |
| Vault's client and boto3 | With `--listen`, the default socket is gone | The option's row says so |
| A named key | The example stopped before saying what becomes of old ciphertexts | It points to `rewrap` and `retire` |
| An OIDC login | The source of `jwks.json` was a guess. A relative token path starts from the profile's folder | The page says both |
| Revoking | Nothing said how to find a node's id, or check the result. Only the command mentioned replacing the root | `app can`, `node list` and the root are there |
| Restoring one secret | The example was refused with an admin's profile, and did not say where shares come from. An admin has no `holder.key` | It uses the app's profile, and points to the shares |
| Restoring a cluster | `--out prod` is the old cluster's folder, and is refused. Copying `releases/` was needless, since signing does it | The folder is `new`, and that step is gone |
| Replicas' disks lost | Nothing. `status` names the command | |
| Who read a secret | The first example needs every node's files. Given the folder above them, it reports that every trail is cut off | The page opens with `audit export` and `jq` |
| A payment's hot path | "Choose a client" did not link to the page on hot paths | It does |

## Left in the product
- **An export can miss reads and exit with 0.** Read a secret at one node, revoke that node, empty every replica's `data/`, and run `recover --accept-empty`. `audit export` then has neither that read nor a `gap`. On a cluster with no recovery, the revocation alone gave a `gap` and exit code 1. Each was seen once, and the manual now states the limit.
- **A restore wants an admin's private key on a key node's machine.** The manual asks for the old admin profile there, and `restore` refuses that profile without its key. The install guide keeps admins off the servers. Without any profile the restore works, but can't know of earlier restores or later revocations.
- `backup verify` needs no key, but fails if `KEDGE_PROFILE` names a profile whose key is missing.
