# An old agent's write could mean two things

**Found by** models, in 0.6.0's round of fixes, and kept as three expected failures. Through an agent of 0.5.0:

- `DeleteSecret` left the older versions readable.
- `RestoreSecret` could undo a forced delete that it raced.
- A write's late first attempt could undo what followed its repeat.

**Cause.** That agent sends AWS's calls as [the same bytes as Vault's](limits-of-old-agents.md), and marks no repeats. No sequencer can be right for both.

**Options.**
- Refuse only the two ambiguous requests. That leaves the third bug, which any write can have.
- Refuse nothing, as 0.6.0 chose, since a refused delete leaves the value readable. But that caller is told, and the other is not.
- Refuse every write from a client whose hello names a format before 6. Chosen. It also deletes the guard against 0.1.0's agent, which cost some puts a read.

**What the first attempt missed.** It refused only if the node's view had format 6. A node with no view yet let the write wait for one, and then sent it on. No format below 6 is served now, so the rule needs no view.
It sits where every request passes, so streams, datagrams and connections that began as a login share it. A peer's borrowed read is never a write.

**Shown.** With the real agent of 0.5.0, `DeleteSecret` got 200 from 0.6.0 and left version 1 readable. It now gets 400, and the advice to upgrade. The tests are in `front/tests/rules/old_clients.rs`.
[What becomes of their reads](../old-clients.md) is a decision of its own.
