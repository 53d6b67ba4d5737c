# `rollback` changed one secret in several writes

**Found by** three models, as testers, in four cases.

**How it showed.**
- After Ctrl-C, up to 64 kept deletes had no current value, while their older values could be read and were never erased.
- A failure for quota left the same, and the quota was one that a put would have passed.
- A deleted token came back with no lifetime, although the plan printed its end.
- Readers saw a new key without its passphrase, because the hide went before the batch.

**Cause.** No client may read a deleted value, so the command undeleted it, read it, and put it. The undelete took the whole secret out of the bin, and the clean-up after a failure only hid one version.
If the undeleted version was the newest, it stopped there, with whatever lifetime was left. A batch could neither hide nor undelete.

**Fix.** In format 6 a part of a batch can restore a kept version or hide the secret, with the end of its lifetime and its labels. The sequencer reads the bytes, and the part fails if anything about the secret has changed since the plan. The clean-up is deleted.
Below format 6 the command does only what one write can: a hide, a put of a readable value, or an undelete of the newest. It calls the rest lost, says why, and exits with 3.

It also judged its success by its plan, so a secret that was spoilt while it asked for a yes went unnamed. It now plans again afterwards, and names what is left.

**What failed.** Below format 6 the undelete first named only the newest version. An undelete had just been made to open no others, so `previous` and AWS's stages stayed gone. The fix's tester found that. It now names all that went with the secret.

**Not taken.** Undeleting one version first below format 6. A sequencer of 0.5.0 then opens the others, and no client can tell which release decides its write.

**Cost.** Until the raise, a secret that was overwritten and then deleted needs an undelete first. The second plan reads each changed history once more. A change of tags after the plan now leaves that secret alone.
Only the cluster knows a deleted value's length, so a batch can come back as too large, and is then cut between prefixes.

**Tests.** `crates/kedge/tests/putting_back.rs`, and `a_secret_that_was_changed_after_the_plan_is_named_even_if_the_plan_lacks_it`.
