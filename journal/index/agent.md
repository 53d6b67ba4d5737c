# The agent and its protocols

Part of [the journal](../README.md), newest first. `journal/index.py` writes this page.

## Decisions
| Entry | Release | Status |
|---|---|---|
| [One address for Vault's clients](../one-address-for-vaults-clients.md) | 0.7.0 | current |
| [Guesses in the agent](../guesses-in-the-agent.md) | 0.7.0 | current |
| [Vault's mounts, KV version 1, and imports with history](../vault-mounts.md) | 0.5.0 | current |
| [Rendering one change](../rendering-one-change.md) | 0.5.0 | current |
| [Kubernetes' KMS provider](../kubernetes-kms.md) | 0.5.0 | current |
| [AWS's protocols in the agent](../aws-protocols.md) | 0.5.0 | current |
| [The cost of a derive through the agent](../the-cost-of-the-agent.md) | 0.2.0 | current |
| [Names that set variables](../names-that-set-variables.md) | 0.2.0 | current |

## Bugs
| Entry | Release | Status |
|---|---|---|
| [Vault's port shut before its balancer knew](../bugs/vaults-port-shut-too-early.md) | 0.8.0 | current |
| [The agent left rotations, and a former app's writes, free to apply late](../bugs/two-writes-in-doubt-were-not-ended.md) | 0.8.0 | current |
| [Spellings that Vault reads otherwise](../bugs/spellings-that-vault-reads-otherwise.md) | 0.8.0 | current |
| [Python's repeat had another key, so its first attempt undid later writes](../bugs/pythons-repeat-had-another-key.md) | 0.8.0 | current |
| [Four small wrong answers](../bugs/four-small-wrong-answers.md) | 0.8.0 | current |
| [An unchanged file vanished while its folder was rendered](../bugs/an-unchanged-file-vanished.md) | 0.8.0 | current |
| [A successor key signed in the old key's form](../bugs/a-successor-key-signed-in-the-old-form.md) | 0.8.0 | current |
| [A secret's `ttl` aborted every node](../bugs/a-secrets-ttl-aborted-every-node.md) | 0.8.0 | current |
| [After a 504, the agent's next write got the old one's refusal](../bugs/a-repeat-got-the-old-refusal.md) | 0.8.0 | current |
| [A new file of calls lacked the old ones](../bugs/a-new-file-of-calls-lacked-the-old.md) | 0.8.0 | current |
| [A listing waited for its own memory](../bugs/a-listing-waited-for-its-own-memory.md) | 0.8.0 | current |
| [A body without a length paid for the limit](../bugs/a-body-without-a-length-paid-for-the-limit.md) | 0.8.0 | current |
| [A body of 2 MiB became a gigabyte](../bugs/a-body-became-a-gigabyte.md) | 0.8.0 | current |
| [The agent refused spellings that Vault takes](../bugs/vault-spellings-were-refused.md) | 0.7.0 | current |
| [Vault clients with strict types could not log in](../bugs/typed-vault-clients-lacked-fields.md) | 0.7.0 | current |
| [Three gaps at Vault's port](../bugs/three-gaps-at-vaults-port.md) | 0.7.0 | current |
| [The Kubernetes KMS guide's certificate ended unannounced](../bugs/the-kms-guide-ended-in-90-days.md) | 0.7.0 | current |
| [The agent's file of calls trusted its path](../bugs/the-file-of-calls-trusted-its-path.md) | 0.7.0 | current |
| [The agent's port queued only 128 connections](../bugs/the-agents-port-queued-128.md) | 0.7.0 | current |
| [An agent that had lost its socket passed its probes](../bugs/the-agent-lost-its-socket.md) | 0.7.0 | current |
| [The retries of two AWS SDKs applied twice](../bugs/phps-retries-applied-twice.md) | 0.7.0 | current |
| [An old agent's write could mean two things](../bugs/old-agents-writes-meant-two-things.md) | 0.7.0 | replaced by [Agents and libraries from before 0.6.0](../old-clients.md) |
| [Idle connections kept every new caller of an agent waiting](../bugs/idle-connections-stopped-the-agent.md) | 0.7.0 | current |
| [A call that the agent could not note entered the next app](../bugs/an-unnoted-call-entered-the-next-app.md) | 0.7.0 | current |
| [A third call let a late attempt in](../bugs/a-third-call-let-a-late-attempt-in.md) | 0.7.0 | current |
| [A deleted secret hid its stages](../bugs/a-deleted-secret-hid-its-stages.md) | 0.7.0 | current |
| [A write of several secrets refused `X-Vault-Token`](../bugs/vaults-token-could-not-write-several.md) | 0.6.0 | current |
| [Transit heeded fields that Vault passes over](../bugs/vaults-signatures-were-called-false.md) | 0.6.0 | current |
| [Vault's larger ciphertexts never opened](../bugs/vaults-large-ciphertexts-never-opened.md) | 0.6.0 | current |
| [Vault's delete barred a first lifetime](../bugs/vaults-delete-barred-a-lifetime.md) | 0.6.0 | current |
| [Two services shared a note of what they were told](../bugs/two-services-shared-a-note.md) | 0.6.0 | current |
| [Transit's refusal of a passed-over field misled, or was missing](../bugs/transits-refusals-misled-or-were-missing.md) | 0.6.0 | current |
| [Transit took three fields in another sense than Vault](../bugs/transit-took-fields-that-vault-refuses.md) | 0.6.0 | current |
| [Transit went on publishing a disabled key](../bugs/transit-published-a-disabled-key.md) | 0.6.0 | current |
| [Transit bound associated data where Vault does not](../bugs/transit-bound-data-that-vault-does-not.md) | 0.6.0 | current |
| [The agent dropped a write's date if that was ahead](../bugs/the-agent-dropped-a-later-date.md) | 0.6.0 | current |
| [An agent was ready while its service had not been told](../bugs/ready-with-an-untold-service.md) | 0.6.0 | current |
| [Other writers erased AWS's stages and staged versions](../bugs/other-writers-erased-the-stages.md) | 0.6.0 | current |
| [One name froze a whole rendered folder](../bugs/one-name-froze-a-folder.md) | 0.6.0 | current |
| [One caller's wrong date got others' patches refused](../bugs/one-callers-date-vetoed-another.md) | 0.6.0 | current |
| [What an agent of 0.5.0 still gets wrong about deleted secrets](../bugs/limits-of-old-agents.md) | 0.6.0 | replaced by [Agents and libraries from before 0.6.0](../old-clients.md) |
| [KV version 1 differed from Vault's in three answers](../bugs/kv-1-differed-from-vault.md) | 0.6.0 | current |
| [KMS called a retired version's proof false](../bugs/kms-called-a-retired-versions-proof-false.md) | 0.6.0 | current |
| [With two agents on a folder, equal files restarted the service](../bugs/equal-files-restarted-a-service.md) | 0.6.0 | current |
| [An older version's undelete ended `DeleteSecret`, or brought it back](../bugs/an-undelete-ended-or-revived-delete-secret.md) | 0.6.0 | current |
| [An earlier render passed for current](../bugs/an-old-folder-passed-for-current.md) | 0.6.0 | current |
| [The retry of an alias call reported a failure after it had applied](../bugs/an-alias-retry-reported-a-failure.md) | 0.6.0 | current |
| [An agent locked itself out of a folder that it had taken over](../bugs/an-agent-locked-itself-out-of-a-folder.md) | 0.6.0 | current |
| [An abandoned attempt undid later calls](../bugs/an-abandoned-attempt-undid-later-calls.md) | 0.6.0 | current |
| [A stopping agent left patches unanswered](../bugs/a-stopping-agent-dropped-requests.md) | 0.6.0 | current |
| [A starting service missed its signal](../bugs/a-starting-service-missed-its-signal.md) | 0.6.0 | current |
| [The retry of a stage's removal reported a failure](../bugs/a-stages-removal-failed-at-its-retry.md) | 0.6.0 | current |
| [A call that an SDK had retried applied again, and undid later writes](../bugs/a-retried-call-applied-again-later.md) | 0.6.0 | current |
| [A restart made an agent ready while its service had old secrets](../bugs/a-restart-made-an-agent-ready.md) | 0.6.0 | current |
| [A late Vault write undid what followed a repeat that looked different](../bugs/a-repeat-was-built-from-another-read.md) | 0.6.0 | current |
| [A repeat entered the app of a restarted agent](../bugs/a-repeat-entered-a-restarted-agents-app.md) | 0.6.0 | current |
| [A repeat applied in two apps](../bugs/a-repeat-applied-in-two-apps.md) | 0.6.0 | current |
| [A rendered file lost its stricter mode](../bugs/a-rendered-file-lost-its-mode.md) | 0.6.0 | current |
| [A key restored under another name opened none of its AWS blobs](../bugs/a-renamed-key-opened-no-blob.md) | 0.6.0 | current |
| [A KMS call that was refused had applied](../bugs/a-refused-kms-call-had-applied.md) | 0.6.0 | current |
| [A full quota refused `DeleteSecret`](../bugs/a-quota-refused-delete-secret.md) | 0.6.0 | current |
| [A paused agent stopped the other renderers of its folder](../bugs/a-paused-agent-stopped-other-renderers.md) | 0.6.0 | current |
| [A service was not told that a passing secret had gone](../bugs/a-passing-secret-was-not-told.md) | 0.6.0 | current |
| [A late write undid what had followed its repeat at another agent](../bugs/a-late-write-undid-what-followed-its-repeat.md) | 0.6.0 | current |
| [A cache hid a write that applied after its 504](../bugs/a-late-write-left-the-cache.md) | 0.6.0 | current |
| [A late `transit/restore` retired versions again](../bugs/a-late-restore-retired-versions-again.md) | 0.6.0 | current |
| [A late KMS change undid a later one](../bugs/a-late-kms-change-undid-a-later-one.md) | 0.6.0 | current |
| [A late `cancel` undid transit's delete](../bugs/a-late-cancel-undid-a-transit-delete.md) | 0.6.0 | current |
| [A key refused the KMS blobs of its restored copy](../bugs/a-key-refused-its-copys-blobs.md) | 0.6.0 | current |
| [A failed first notice left an agent ready](../bugs/a-failed-first-notice-left-an-agent-ready.md) | 0.6.0 | current |
| [A cached answer ignored `Kedge-App`](../bugs/a-cached-answer-ignored-its-app.md) | 0.6.0 | current |
| [A cache fell behind what its own agent had said](../bugs/a-cache-fell-behind-its-agent.md) | 0.6.0 | current |
| [A blob with an altered name opened](../bugs/a-blob-with-an-altered-name-opened.md) | 0.6.0 | current |
| [A `SecretBinary` came back as text](../bugs/a-binary-secret-came-back-as-text.md) | 0.6.0 | current |
| [The agent described a token with too few fields](../bugs/token-lookup-lacked-fields.md) | 0.5.0 | current |
| [A rendered file outlasted its lifetime, and the agent was ready](../bugs/rendered-file-outlasted-its-lifetime.md) | 0.5.0 | current |
| [An idle agent put a denial into the audit trail](../bugs/idle-agent-was-denied.md) | 0.5.0 | current |
| [An old agent erased a history again](../bugs/an-old-agent-erased-a-history-again.md) | 0.5.0 | replaced by [Agents and libraries from before 0.6.0](../old-clients.md) |
| [A token that was asked for with limits had every right, for ever](../bugs/vault-token-limits.md) | 0.4.0 | current |
| [Patches crowded each other out, and a refused encryption made a key](../bugs/vault-small-faults.md) | 0.4.0 | current |
| [Two renderers left a folder with some of its secrets](../bugs/two-renderers.md) | 0.4.0 | current |
| [Two prefixes in one folder replaced each other's files](../bugs/two-prefixes-one-folder.md) | 0.4.0 | current |
| [Transit dropped settings and contexts, and said 200](../bugs/transit-drops-fields.md) | 0.4.0 | current |
| [A service never heard of its new secret](../bugs/service-never-told.md) | 0.4.0 | current |
| [The agent was ready while a folder was stale, closed or gone](../bugs/ready-with-a-stale-folder.md) | 0.4.0 | current |
| [A rendered folder lacked its new names for a moment](../bugs/folder-lacked-its-new-names.md) | 0.4.0 | current |
| [The agent's caches had no upper bound](../bugs/caches-without-a-bound.md) | 0.4.0 | current |
| [The agent's cache outlasted a suspension](../bugs/cache-outlasted-a-suspension.md) | 0.4.0 | current |
| [An outage gave a rendered folder to another prefix](../bugs/an-outage-gave-a-folder-away.md) | 0.4.0 | current |
| [An agent was ready for too long](../bugs/an-agent-was-ready-for-too-long.md) | 0.4.0 | current |
| [An agent was healthy without a role, and its patches queued through an outage](../bugs/agent-healthy-without-a-role.md) | 0.4.0 | current |
| [The agent dated a repeated write anew](../bugs/agent-dropped-a-writes-date.md) | 0.4.0 | current |
| [The agent aborted if it could not write its log](../bugs/agent-dies-of-its-log.md) | 0.4.0 | current |
| [A service was not told of a change that another renderer made](../bugs/a-service-was-not-told-beside-another-renderer.md) | 0.4.0 | current |
| [A folder kept the secrets of an app that came and went](../bugs/a-folder-kept-a-passing-app.md) | 0.4.0 | current |
