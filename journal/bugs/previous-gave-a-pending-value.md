# `previous` gave a value that had never been current

**The problem.** A model tester put a value with the stage `AWSPENDING`, and `?version=previous` then gave it. A service that accepts the current and the previous password would have accepted one that was not yet in use.

**Cause.** The pending value lay directly under a copy of the current one, and `previous` is the revision before the newest.

| Option | Verdict |
|---|---|
| Mark the revision as never current | Exact, but every layout of a record, in blocks, checkpoints and backups, needs another bit |
| Store it hidden, as Vault's delete does | No read gives a hidden value, so the rotation could not try it |
| **Put two copies of the current value over it** | Chosen. No reader changes. A rotation takes four revisions, not three |
