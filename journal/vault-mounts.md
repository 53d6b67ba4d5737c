# Vault's mounts, KV version 1, and imports with history

A service that read `kv/` or `payments/secrets/` had to change its code, and one that pinned a version's number got another value or none. The options were weighed by reasoning; only the chosen ones were built.

## Where the mounts are kept
| Option | Verdict |
|---|---|
| Take any first segment for a mount | A typo would succeed, and nothing says which engine it is: `kv/data/x` is valid in both versions |
| A table in the cluster, changed through `sys/mounts` | Every role must read it, every agent must follow it, and it needs format 5. Vault's `disable` would erase a whole folder on one request |
| An option of the agent | Chosen. It works at format 4, and costs a request nothing |

A first sketch put each mount's secrets in a folder of its name. An import keeps paths without the mount, so the usual case, one mount, would have found nothing.
Leaving `secret/` beside a new mount would have given two of Vault's separate mounts the same secrets. So a new mount replaces it, and an agent refuses to start if two overlap.

## Histories
Replaying each version as a write would have kept neither dates nor numbers, since Vault has dropped the oldest. An amendment already adds several values in one block, so it gained their numbers and dates.
It takes ten, so that a usual secret is never seen at an old value. A longer history is marked unfinished until its last write, and a second run goes on without `--overwrite`.

Chosen dates are a danger to `rollback`, which goes by them: a writer could date a bad value before the time asked for. So only a new or unfinished secret takes them.
Vault gives no deleted value. Undeleting it for a moment would change the source, so such a version comes as destroyed, and the command names the secret.

A tester found two faults in a second import. Versions that Vault had dropped stayed readable. And a secret that was made here was taken for an earlier copy, if Vault had dropped all its numbers.
Dropped versions are now hidden, and only if a common value or the secret's date shows that it is a copy.

`--history` is not the default. Tokens that were made for the earlier import may not read metadata, and the old versions can take ten times the quota.

## hvac's tests of transit
They were run once, in the same way as those of KV. 39 of 47 pass. Seven need an exportable key, and one trims a key.

## Times
In one run, set up as [for RSA](rsa.md#beside-vault), KV version 1 read 100 bytes in 0.7 ms and 60 KB in 1.0, and wrote them in 2.1 and 4.5. Vault, with no disk, took 0.4, 1.5, 0.4 and 1.8.
Importing 1,000 secrets of ten versions of 1 KB took 0.9 s, and repeating that 0.6 s.
