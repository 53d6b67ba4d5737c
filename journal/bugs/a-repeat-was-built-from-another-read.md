# A late Vault write undid what followed a repeat that looked different

**Found by** a model, as a tester of the clients.

**How it showed.** A put was held, and got 504. The secret expired, or was deleted or created. The put was repeated at another agent, a later one followed, and then the first attempt replaced it. A write of metadata did the same.

**Cause.** The sequencer [knew a repeat by its content](a-late-write-undid-what-followed-its-repeat.md), but the agent builds these writes from a read. The condition, the labels and even the value's bytes depend on it.

**Fix.** The agent sends a hash of what its caller asked for, and the sequencer goes by that.

**Not chosen.** Leaving the condition out of the hash, since the bytes differ too. Going by the name alone, since the later write would then pass for the repeat.

**Cost.** Format 6, and 16 bytes in each such write. If a write of metadata loses a race, its next attempt may take a new lease.

**Test.** `a_late_vault_write_undoes_nothing_although_its_repeat_was_built_from_another_read`.
