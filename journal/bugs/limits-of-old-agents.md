# What an agent of 0.5.0 still gets wrong about deleted secrets

**Found by** models, while they fixed `DeleteSecret` and `RestoreSecret`. Neither can be fixed by a server.

| AWS's call | What that agent sends | Vault's call with the same request | The right outcomes |
|---|---|---|---|
| `DeleteSecret` | `Revise::Delete(None)` | `DELETE secret/data/NAME` | AWS's hides every version. Vault's must leave the older ones readable |
| `RestoreSecret`, with a forced delete between its read and its write | `Revise::Undelete([newest])` | `POST secret/undelete/NAME` | AWS's must fail. Vault's must bring the kept delete back |

At 15fab2f7, `aws/secrets/life.rs` and `vault/mod.rs` both build these with `Write::new(name, action, Condition::Always)`, with no idempotency key, and send them through one client. So the sequencer gets the same write from the same caller on the same record, and whatever it does is wrong for one of the two.

**Thought through, and not built.**
- Refusing both would end Vault's delete and undelete for every agent of 0.4.0 and 0.5.0, and for Rust programs, which the upgrade promises to keep working. A refused delete also leaves the current value readable, which is worse than the older ones.
- Going by who made the secret is a guess. It would hide too much for Vault's callers, and still too little where another interface made the secret.
- AWS's call reads the history first. But so may any caller of Vault's, and that read can go to another node.

Neither request erases anything. The writes of old agents that would erase a stage or a description can be told, and are refused.

Both were expected failures until 0.7.0, which [refuses such an agent's writes](old-agents-writes-meant-two-things.md).
