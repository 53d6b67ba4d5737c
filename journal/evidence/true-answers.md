# What clients are told: the check and its runs

Moved here whole from the manual, as it stood shortly before 0.7.0. [The manual's page](../../docs/evidence/testing.md) is the one that is kept up to date.

`testing/independent/answers` checks that what each client is told is true, and that its reads end. A model wrote it from this manual, as a part of [the independent check](independent-check.md).

```console
$ cargo build -p kedge && cargo build -p kedge-client --example puppet
$ .venv/bin/python -m testing.independent.answers --upgrade-from $(testing/build-release 51c9e582)
```

That takes about four minutes. It exits with 1 for a wrong answer, and with 2 if something only failed to end, which a busy machine can cause. Either way it keeps the logs, and every call in `story.json`.
`--kedge`, `--library` and `--python` choose another release's programs.

It runs three key nodes and three replicas in three regions. The clients are the Rust library, Python's `Client.direct`, the command, and a caching agent, which Python calls and which renders a folder.
Each reads, writes and watches one prefix of three pages. Each write changes secrets on the first and the last page, and deletes one. Plain HTTP clients make such writes too, and sometimes delete that secret just before.

| Scene | What the clients go through |
|---|---|
| With `--upgrade-from` | The format is raised under their calls |
| `steady` | Forty plain clients write all the time, and nothing fails |
| `cuts` | A connection is closed or reset at a random byte of each kind of call, either way, with UDP blocked. The agent's answer to a `get` is cut at every byte |
| `lossy` | Datagrams are lost, late and replayed. Streams stall, and end at random bytes |
| `narrow` | All connections to the nodes share 3.2 Mbit/s, and each client reads a page of 960 KB |
| `slow` | Ninety connections don't read their pages, while 100 secrets are written at once. The watchers and the agent's callers stand still for 12 s |
| `faults` | Up to three servers at a time are killed, stopped, paused or cut off |

## What it checks

Each write of several secrets also stores a *receipt*, under a name of its own. The receipts' versions say which writes applied, how often, and in what order.

| Check | Holds |
|---|---|
| `outcomes` | An acknowledged write applied once, at that version. A refused one did not, and one with an unknown outcome did at most once |
| `errors` | Every error is a documented one |
| `values` | A read has only values that were stored, with their versions, and every secret that never changed |
| `together` | A read or a folder has all of a write or none, deletes too |
| `current` | No read is older than what any client knew before it began. The cache and the folder are held only to what they have themselves shown or written |
| `watch` | A watch tells every change once, and in order |
| `goes on` | No read fails in `steady`. What plain HTTP reads over the narrow link in 4 s, each client reads in one of three tries. After each scene, every client, watch and folder catches up |

## Results for 0.6.0

Every check held for each client in two whole runs, each with a raise from 0.5.0. They used a release build of ecc33782 on a shared machine of 32 cores, and cover no later change.

| Seed | Checks of `outcomes` | Of `together` | Of `watch` |
|---|---|---|---|
| 11 | 21,896 | 37,221 | 241,204 |
| 12 | 28,447 | 47,792 | 242,896 |

## Limits

- `./test` gives the judge bad records, and makes a run of about 25 s in one region, without `narrow` and `faults`. That run fails for a wrong answer or a client that is never served, but not for lateness.
- The links are proxies, so a lost TCP packet is only a delay.
- No node joins, no client changes app, no secret has a lifetime, and no long write crosses the narrow link. Vault's and AWS's interfaces are not used.
- The agent's `/readyz` is not compared with the age of its folder.

[The journal](../true-answers.md) has what it found.
