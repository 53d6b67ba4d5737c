# A destroyed value's kind is stored in its record

**Problem.** Vault's interface shows a plain secret as `{"value": …}`, and must store a write of that field as plain bytes again. Once the newest value is destroyed, nothing tells its kind.
Release 0.4.0 [kept it](bugs/plain-secret-turns-json.md) as one byte of white space after the labels' JSON. So each write of labels had to carry the byte over, and the sequencer exempted it from quotas.

| Option | Verdict |
|---|---|
| The sequencer stores each value's kind as it is written | No client could forget it. But it parses every JSON write on the hottest path, changes the packed layout of all records, and does nothing for values stored before |
| The sequencer reads the value at a destroy | It decides from the index alone, and never waits for a disk |
| A `since_5` field in the record's details | My first plan. The index stores details with no format's number, so every older checkpoint would have been misread |
| A third variant where the details have the labels' `Option` | Chosen. Records without a kind keep their bytes and digests |

**How it works.** Before it destroys the newest value, the agent sends `Revise::NoteKind`. The record keeps the kind with that revision's number, so a note never speaks for a later value.
It adds no bytes to the quota, so it needs no exemption. A history gives it in the field that tells a deleted value's kind, which agents of 0.4.0 read too.

A delete needs no note any more, since every node tells a deleted value's kind. Vault's plain delete so saves a read, and for a plain secret a write. Destroying the newest JSON value costs one write more.

**The marks.** At format 4 the agent still writes one for a destroy, since 0.4.0's nodes can't decode the new write. Stored marks are read as before, after the stored kind.
Rewriting them at the raise was not taken: it would read every secret's labels, and old backups would still bring marks back.

**Two limits, checked again.**

| Limit | Why no rule mends it |
|---|---|
| A secret whose values were all destroyed with no note counts as JSON | Its record equals that of a JSON secret which 0.4.0 destroyed. Storing plain bytes, or refusing, would break that one's writers |
| `import` stores `{"exported": {"db": "…"}}` as one JSON secret | The manual promises just that for `{"db": {"user": "…"}}`, which differs only in its names. Refusing both is possible, but breaks documented imports to prevent a mistake that loses nothing |

**Test.** `a_destroyed_secret_keeps_its_kind` in `crates/kedge/tests/agent.rs`. Since 0.7.0 [the sequencer notes the kind too](bugs/a-bare-destroy-lost-the-kind.md).
