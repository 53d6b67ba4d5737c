# What similar systems teach

## Problem
Others have run key services in enclaves and Raft under hostile conditions. Their documents and trackers were read while
the protocol was being written, to look for traps that the design did not cover. Nothing here was run. For the tracker
threads only excerpts were read, and for the paper only its abstract.

## What was read, and what follows for Kedge

| Source | What it says | For Kedge |
|---|---|---|
| [nova-kms README](https://github.com/sparsity-xyz/nova-kms) | The same outline: enclaves, one master secret, a registry on a chain. Its store is in memory, eventually consistent, and the last writer wins. | That can't promise that an acknowledged write is read later, so the registry anchors the data too. |
| [SVR2, `docs/Healing.md`](https://github.com/signalapp/SecureValueRecovery2/blob/main/docs/Healing.md) | A new process starts with no Raft state, copies it, and joins without a vote before it gets one. The leader demotes and then removes silent replicas. | Registry replicas rejoin in the same way. Nothing is removed for silence, since a hostile network could then shrink the quorum. |
| [Michael, Ports, Sharma and Szekeres, DISC 2017](https://doi.org/10.4230/LIPIcs.DISC.2017.36) | What a quorum recorded may not last if its members recover without their state. A quorum is sound when none of them recovered while it was gathered. | The third step of a cold start checks just that. Acks count only from current incarnations. |
| [CCF pull request 2821](https://github.com/microsoft/CCF/pull/2821) | Members that have not seen a reconfiguration commit can still elect a leader. | The registry model applies a configuration only when a process knows it committed. That is why a confirm needs both halves. |
| [etcd 7331](https://github.com/etcd-io/etcd/issues/7331) | A new leader's commit index can be behind, so a read index taken from it is stale. | A leader answers confirms only after a commit in its own term. |
| [etcd 20418](https://github.com/etcd-io/etcd/issues/20418) | A retried read reused its identifier, and late heartbeat replies to the first try counted for the second. | A confirm round's identifier must never repeat, not even in a retry. |
| [Vault 32099](https://github.com/hashicorp/vault/issues/32099) | A slow joiner replays configurations from before it was added, and removes itself for good. | A learner must not take an old configuration as its removal. |
| [Vault 16919](https://github.com/hashicorp/vault/issues/16919), [11983](https://github.com/hashicorp/vault/issues/11983) | Joiners are removed as dead while they load a snapshot, and joins time out above 5 to 6 GB. | A joiner stores new blocks first and copies the state in resumable pieces. A slow copy is no reason to evict it. |
| [OpenBao 3877](https://github.com/openbao/openbao/issues/3877) | Standby nodes serve stale reads with no sign of it, and read-modify-write clients lose data. | Every read is confirmed. |
| [Vault 5361](https://github.com/hashicorp/vault/issues/5361) | One audit device that hangs freezes requests, though another works. | No log should be able to block a request for ever. |

## Choice
The architecture stood. Three traps were not yet spelt out in it, all in the registry's Raft: the new leader's commit
index, reused round identifiers, and the learner that removes itself. The first is now a rule in the
[models](evidence/models.md). The other two are below their level of detail.
