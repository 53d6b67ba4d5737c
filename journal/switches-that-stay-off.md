# Switches that stay off, and defaults that stay

A model tester listed the defaults that can lose or mislead. One is changed only if it breaks a promise, or loses or leaks under plain use. These of the tools do neither.

| Default | Why it stays |
|---|---|
| `kedge delete` erases a history unasked | It names one secret, and is the only way for a value to leave the disks. If it hid, an admin who deletes a leaked key would leave it readable. Vault's delete hides. `--prune` names none, and so [asks](bugs/prune-erased-unasked.md) |
| No backup is taken, and `status` is `SAFE` with a note | No server may hold the holders' keys, or knows where a backup would be safe. `SAFE` says that a machine can fail, and the guides' scripts wait for it before there is anything to back up. The note and the alert `KedgeNoRecentBackup` both fire from the start |
| A trail keeps 1 GiB, and nothing exports it | A trail without a bound would fill the disk that the data needs. No record goes unseen: `verify` and `export` name what was removed, and exit with 1. A node can't know what an auditor has, so a finding would cry on every cluster that keeps no archive |
| An upgraded app keeps two versions, and a put into a full app drops the oldest | The other choices are to refuse a put that the earlier release took, or to pass the quota that the admins set. The value and the one before it always stay, and `rollback` names what is gone and exits with 3 |
| Rendered files stay after a revocation | The client has had those bytes. Otherwise one admin's revocation, or a wrong clock, would take a running service's files away. The agent is not ready meanwhile |

Each of these lifts a guard, and costs nothing while it is off. So there was no gain to measure.

| Switch | What the guard prevents |
|---|---|
| `import --overwrite` | An old source replacing newer values |
| `restore --prune`, `--yes` | Erasing what was written since the backup; two clusters that both take writes |
| `rollback --yes` | A wrong time or prefix changing many secrets |
| `put --allow-empty` | A failed pipe replacing a secret with nothing |
| `ca revoke --only` | Clients going on under an overlapping CA, while the admin thinks them cut off |
| `release allow --offline` | A release that the registry does not list |
| `agent --listen` | A port that any local process can reach, with only a token before it |
| `agent --metrics` | A port that shows anyone the agent's counts |
| `time set --yes` | One machine's wrong clock ending certificates and lifetimes |
| `serve --stop-with-stdin` | A server that stops at once under systemd |
| `overflow-checks`, on only in the simulator | A panic that ends a server. Its cost in speed was not measured |
