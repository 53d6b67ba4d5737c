# Rights' lives: steps and limits

Moved here whole from the manual, as it stood shortly before 0.7.0. [The manual's page](../../docs/evidence/testing.md) is the one that is kept up to date.

`testing/rights_lives` checks [revocations](../../docs/operate/revocation.md), [roles](../../docs/operate/roles.md), [logins](../../docs/use/login.md) and [policy files](../../docs/operate/policy.md) on a real cluster. A model that wrote none of their code wrote it from this manual. It prints each sequence that differs, and then exits with 1.

```console
$ python3 -m testing.rights_lives target/release/kedge --seeds 1000 50
$ python3 -m testing.rights_lives target/release/kedge --seeds 1007 1 --shrink
```

A sequence takes 6 to 8 s of CPU with a debug build on a busy machine. `--shrink` leaves out the steps that a difference does not need.

## A sequence

Each has a cluster of its own, whose admins have a threshold of two, and takes about 30 random steps.

| Steps | Of which kinds |
|---|---|
| Revoking and restoring | Instances, URIs, serial numbers, lists, spans of time, apps and CAs. An app is also created and destroyed |
| Trusting | Two roots and two intermediates, alone or in bundles. One token issuer has three names and three keys. Some files are stale. Mappings have `{role}` and `choice`, and logins name apps and show lists |
| Keepers' updates | Also by clients that are no keepers, or are revoked |
| Policy | Roles, shares, mappings and retired generations. The first three also come in teams' files |
| Custody | Admins, certifiers with and without a role, the registry's roots, and renewals |
| Old proposals | They are signed late, twice, or after their withdrawal. Some orders come from former admins |
| Others | New and renewed certificates, cold starts, closing and opening Vault's port, `revoke-self`, and orders that should change no right |

After each step it tries every credential made so far. A token logs in, also at [Vault's port](../../docs/use/vault-port.md), and its certificate and that port's token become credentials too.
A certificate makes seven requests on a new connection, and again on one that has stayed open.

- Each must have just the rights that a model of the manual gives it. Each gets about 10 s of its own, so this does not time a revocation. None that was revoked gets in, unless it was restored.
- `proposal show` and `policy plan` must have named a ground of each right that was gained or lost: its mapping, key, role or share. They must have named each revocation that ended.
- No order passes that the manual refuses: one without the threshold, an expired proposal, or one that gives a CA a revoked key. Nor does such an update, renewal or certificate.

## Limits

- The cluster has one key node and one replica, of one release. None fails during a step, and none is recovered or restored.
- The cluster may refuse any order but the revocation of a client that gets in. The check only holds it to having changed nothing then.
- It gives no orders about machines, releases, escrow or time, and tries no credential of a server. No certificate expires, and no named key is used.
- The manual leaves a few cases open, such as which of two CAs with one key decides. Either answer passes there.
- A restoration by time passes as naming its clients. No plan is held to what a token with a list gains or loses while its elements give several apps. An open connection may keep only the app with which it was opened.
- A sequence in which an order's outcome is unknown ends there, and is counted apart.
- `./test` runs four seeds, and six short sequences that differ on 0.5.0.

[The journal](../rights-lives.md) has what it found.
