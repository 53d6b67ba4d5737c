# A bare destroy lost a secret's kind

**Found by** model testers of the clients. It stayed a known issue from 0.4.0 to 0.6.0.

**How it showed.** A plain secret's only value was destroyed by a Rust program, or by an agent before 0.4.0. Vault's next write of `value` stored JSON, so Kedge's own readers got `{"value":"new"}`.

**Cause.** It was the client's job to [note the kind](../a-stored-kind.md) first. The sequencer could not, since it never waited for a disk. That reason ended when it began to wait for labels.

**Fix.** At a destroy of the newest value, the sequencer reads it and stores its kind, unless that is noted. The field and its meaning are format 5's, so 0.6.0 reads it, and it needs no format.
The agent still sends its own note, since at format 6 the sequencer may be 0.6.0's. That write can go when format 6 does.

**What was destroyed before can't be mended.** Put `old` under a name in one run, and `{"value":"old"}` in another, in the same second, and destroy it in both. A destroy drops the value's bytes, length and hash, and keeps only its number, version and dates. So the two records are equal.
The first must take Vault's `{"value":"new"}` as plain bytes, and the second as JSON, so any rule fails one of them. Refusing fails both. Bytes that a compaction has not yet removed could tell, but a destroyed value must never be read again. JSON stays the choice, since Vault's own writes are JSON.

**Test.** `a_secret_that_was_destroyed_with_no_note_keeps_its_kind`.
