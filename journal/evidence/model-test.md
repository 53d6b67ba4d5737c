# The model test

Moved here whole from the manual, as it stood shortly before 0.7.0. [The manual's page](../../docs/evidence/testing.md) is the one that is kept up to date.

Faults hide where two features meet, so this test mixes them all at random, on real processes, and compares each answer with a
small model of names, rights and histories. It is in `crates/kedge/tests/http/model`, and `./test` runs two seeds.

```sh
KEDGE_MODEL_SEEDS=100..120 KEDGE_MODEL_STEPS=2000 cargo test -p kedge --test cluster http::model:: -- --nocapture
```

| It mixes | |
|---|---|
| Clients | 14, in three apps: readers, writers and roles, and certificates from two roots and an intermediate |
| Interfaces | HTTP/1.1, HTTP/2, the library, the agent's own and Vault's, and the command. Connections stay open across orders. |
| Requests | Derives, puts, deletes, reads, listings, watches, histories, Vault's KV v2, `rollback`, and named keys' changes, encryptions and decryptions |
| Orders | Roles, shares, kept versions, CAs and their mappings; revoking and restoring apps, CAs and clients, named in four ways |

An order must say that it changed something exactly if the model changed. Then each client whose standing it touched makes a
request, and `app can` must agree with the answer. No client is served a moment longer than the model allows. One that is let in again may be
refused for up to 30 s, while it reconnects.

A seed fixes the first choices, but versions and times feed later ones, so a failure may need a few runs. Its output has every step.

To add a request, implement `Request` in a file under `requests/` and list it in `KINDS`: the rights that it needs, what the model
makes of it, and how each interface that has it asks. The run checks the refusals.

It sends one request at a time, with one admin and no faults. [The simulator](simulator.md) and [the independent check](independent-check.md) have those.
