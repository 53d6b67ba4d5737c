# Secrets' lives: steps and limits

Moved here whole from the manual, as it stood shortly before 0.7.0. [The manual's page](../../docs/evidence/testing.md) is the one that is kept up to date.

`testing/secret_lives` checks that a secret is the same through every interface and tool. It runs random sequences against a real cluster, beside a small model of a secret that follows this manual.

```console
$ python3 -m testing.secret_lives target/debug/kedge --seeds 1000 500
$ python3 -m testing.secret_lives target/debug/kedge --shrink 1234
$ python3 -m testing.secret_lives target/debug/kedge 'keep; put a; mark; delete a; rollback'
```

After each step, a key node's answers on [Vault's port](../../docs/use/vault-port.md) must also be the agent's.
It needs Vault's program, to import from. It prints each sequence that differs, up to that step, and then exits with 1. `--shrink` also leaves out the steps that don't matter.

## A sequence

Each has its own app, two names and two agents, of which one caches.

| Steps | |
|---|---|
| `keep`, `versions N`, `quota BYTES` | The app's settings |
| `put`, `delete`, `expire` | Kedge's interface. A put's number is its lifetime, and `twice` repeats it at the other agent. `expire` puts a short lifetime, and waits for its end |
| `kv_…` | Vault's KV. Versions count back from the newest, which is 0 |
| `aws_…` | Secrets Manager, with stages and binary values |
| `mark`, `rollback`; `backup`, `restore` | The first of each pair fixes the moment to which the second goes back |
| `import`; `source_…`, `import_history` | An import from a file; changes in a real Vault, and their import |
| `race` | The next two requests run at once, and must fit one of their two orders |
| `killed MS` | After `rollback` or `import_history`: the command is killed, the values are read, and it runs again |

After each step it reads every version, stage and version id, the lists, the labels and the lifetime, through each interface that has them. They must fit one state of the model.
A watch must have told of just that change, and the caching agent may give nothing from before its own last write.

## Limits

- Where the manual gives no answer, the model allows several. Each such place is a call of `either`, or a `may`.
- It checks that enough versions stay, and not that old ones leave. Under a tight quota it accepts any refusal for quota from Vault's or AWS's interface, and imports no history.
- No server fails, no clock is wrong, and all programs are of one release. A sequence in which a write's outcome is unknown starts again.
- `./test` runs 24 fixed seeds, without races and kills, so that no answer depends on speed.

[The journal](../secret-lives.md) has what it found.
