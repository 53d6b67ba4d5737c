# Secrets and keys

Part of [the journal](../README.md), newest first. `journal/index.py` writes this page.

## Decisions
| Entry | Release | Status |
|---|---|---|
| [Small jobs stay small](../small-jobs-stay-small.md) | 0.5.0 | current |
| [Signing a digest](../signing-a-digest.md) | 0.5.0 | current |
| [Several secrets in one write](../several-secrets-in-one-write.md) | 0.5.0 | current |
| [Safe deletes](../safe-deletes.md) | 0.5.0 | current |
| [RSA and P-384](../rsa.md) | 0.5.0 | current |
| [Rotating on a period](../rotating-on-a-period.md) | 0.5.0 | current |
| [Leased decrypts](../leased-decrypts.md) | 0.5.0 | current |
| [Keys from elsewhere](../imported-keys.md) | 0.5.0 | current |
| [A destroyed value's kind is stored in its record](../a-stored-kind.md) | 0.5.0 | current |
| [Rotating the master secret](../rotation.md) | 0.3.0 | current |
| [Named keys](../named-keys.md) | 0.3.0 | current |
| [Writers, ten versions, and a rollback](../history-for-everyone.md) | 0.3.0 | current |
| [A name means one secret, and a test that finds where features meet](../a-name-means-one-secret.md) | 0.3.0 | current |
| [A history for each secret](../a-history-for-each-secret.md) | 0.2.0 | current |

## Bugs
| Entry | Release | Status |
|---|---|---|
| [One key's rotation stopped every app's reads](../bugs/one-rotation-stopped-every-read.md) | 0.8.0 | current |
| [An import took the number of a dropped version](../bugs/an-import-took-a-dropped-number.md) | 0.8.0 | current |
| [A page waited for the disks once for each part](../bugs/a-page-waited-once-for-each-part.md) | 0.8.0 | current |
| [A large rollback missed a late write, and exited with 0](../bugs/a-large-rollback-missed-a-late-write.md) | 0.8.0 | current |
| [A held answer left a node that had stopped serving](../bugs/a-held-answer-left-a-node-that-had-stopped.md) | 0.8.0 | current |
| [Six lives of secrets that differed](../bugs/six-lives-that-differed.md) | 0.7.0 | current |
| [`max_versions` showed 0 for a secret that kept two](../bugs/max-versions-showed-0.md) | 0.7.0 | current |
| [Keys that 0.5.0 destroyed left no trace](../bugs/keys-that-0.5.0-destroyed.md) | 0.7.0 | current |
| [A bare destroy lost a secret's kind](../bugs/a-bare-destroy-lost-the-kind.md) | 0.7.0 | current |
| [Writes were dated after their answers, and `rollback` undid them](../bugs/writes-dated-after-their-answers.md) | 0.6.0 | current |
| [Versions that a setting or a stage had kept got a put refused](../bugs/versions-that-others-had-asked-for-refused-a-put.md) | 0.6.0 | current |
| [Three more bugs where two interfaces meet on one secret](../bugs/three-more-where-interfaces-meet.md) | 0.6.0 | current |
| [The `rollback` of 0.5.0 failed at new servers](../bugs/the-old-rollback-failed-at-new-servers.md) | 0.6.0 | replaced by [Agents and libraries from before 0.6.0](../old-clients.md) |
| [A kept delete and its versions disagreed](../bugs/the-bin-and-its-versions-disagreed.md) | 0.6.0 | current |
| [`rollback` hid live secrets, by what a neighbouring version said](../bugs/rollback-went-by-the-neighbour.md) | 0.6.0 | current |
| [`rollback` took a long-deleted value for the one of its time](../bugs/rollback-took-what-an-expiry-left.md) | 0.6.0 | current |
| [`rollback` changed one secret in several writes](../bugs/rollback-took-several-writes.md) | 0.6.0 | current |
| [`rollback` took equal bytes for the same kind](../bugs/rollback-took-equal-bytes-for-one-kind.md) | 0.6.0 | current |
| [`rollback` served a token after its end](../bugs/rollback-served-an-ended-token.md) | 0.6.0 | current |
| [`rollback` overlooked an import that had old dates](../bugs/rollback-overlooked-an-import.md) | 0.6.0 | current |
| [`rollback` left the versions of a deleted secret open](../bugs/rollback-left-a-deleted-secrets-versions-open.md) | 0.6.0 | current |
| [`rollback` guessed which versions had been deleted](../bugs/rollback-guessed-which-versions-were-deleted.md) | 0.6.0 | current |
| [`rollback` called a staged version lost](../bugs/rollback-called-a-staged-version-lost.md) | 0.6.0 | current |
| [`rollback` blamed a change for a refused lifetime](../bugs/rollback-blamed-a-change-for-a-refused-lifetime.md) | 0.6.0 | current |
| [Writes that changed nothing filled every disk](../bugs/refused-keyed-writes-filled-the-disks.md) | 0.6.0 | current |
| [One call to a key took two writes](../bugs/one-call-to-a-key-took-two-writes.md) | 0.6.0 | current |
| [Labels got a put refused under a lowered quota](../bugs/labels-refused-a-put-under-a-lowered-quota.md) | 0.6.0 | current |
| [Keys stopped rotating after a wrong clock was mended](../bugs/keys-stopped-rotating-after-a-wrong-clock.md) | 0.6.0 | current |
| [Kept versions got a put refused under a lowered quota](../bugs/kept-versions-refused-a-put-under-a-lowered-quota.md) | 0.6.0 | current |
| [After a rollback, two old versions with equal bytes were taken for copies](../bugs/inherited-versions-were-taken-for-copies.md) | 0.6.0 | current |
| [An imported version that was destroyed had the next one's version](../bugs/imported-versions-shared-a-number.md) | 0.6.0 | current |
| [Before format 6, half an imported key was in use](../bugs/half-a-key-before-format-6.md) | 0.6.0 | replaced by [Serving only formats 6 and 7](../serving-only-formats-6-and-7.md) |
| [`audit find` showed each repeat of a write](../bugs/find-showed-a-repeated-write-twice.md) | 0.6.0 | current |
| [Writes of several secrets stopped every long read](../bugs/batches-stopped-a-read.md) | 0.6.0 | current |
| [`AWSPREVIOUS` gave a version from further back](../bugs/awsprevious-gave-an-older-version.md) | 0.6.0 | current |
| [Nothing showed that a key had stopped rotating](../bugs/an-overdue-key-went-unseen.md) | 0.6.0 | current |
| [A PSS signature with an unusual salt was called false](../bugs/an-odd-salt-was-called-false.md) | 0.6.0 | current |
| [An expiry forgot the kinds and copies of inherited versions](../bugs/an-expiry-forgot-inherited-kinds-and-copies.md) | 0.6.0 | current |
| [A read showed half of a write just after the format was raised](../bugs/a-torn-read-after-the-raise.md) | 0.6.0 | current |
| [After a rotation and a rewrap, a service could not open its data](../bugs/a-rewrap-changed-what-opens.md) | 0.6.0 | current |
| [A retired generation's keys stayed in the cache](../bugs/a-retired-generation-stayed-cached.md) | 0.6.0 | current |
| [A restored key gave a lost version's number to another seed](../bugs/a-restored-key-reused-a-number.md) | 0.6.0 | current |
| [At format 5 a repeated create with a period was refused](../bugs/a-repeated-create-was-refused.md) | 0.6.0 | replaced by [Serving only formats 6 and 7](../serving-only-formats-6-and-7.md) |
| [Before format 6, a repeated create dropped its period](../bugs/a-repeated-create-dropped-its-period.md) | 0.6.0 | replaced by [Serving only formats 6 and 7](../serving-only-formats-6-and-7.md) |
| [A read showed a secret beside the write that deletes it](../bugs/a-read-showed-what-a-write-deleted.md) | 0.6.0 | current |
| [A pending put lost the previous value](../bugs/a-pending-put-lost-the-previous-value.md) | 0.6.0 | current |
| [A pending put changed what belongs to the current value](../bugs/a-pending-put-changed-the-current-value.md) | 0.6.0 | current |
| [A new secret passed for the deleted one of its name](../bugs/a-new-secret-passed-for-the-deleted-one.md) | 0.6.0 | current |
| [A new key took the numbers of the destroyed one whose name it had](../bugs/a-new-key-took-a-destroyed-ones-numbers.md) | 0.6.0 | current |
| [After a cold start, cosign could not verify with a new key](../bugs/a-new-key-had-no-version-one.md) | 0.6.0 | current |
| [A long read tore among many deletes, or never ended](../bugs/a-long-read-tore-or-never-ended.md) | 0.6.0 | current |
| [A later backup put its retired versions in use](../bugs/a-later-backup-revived-retired-versions.md) | 0.6.0 | current |
| [A late stored write renewed a secret that was seen to expire](../bugs/a-late-stored-write-renewed-a-secret.md) | 0.6.0 | current |
| [A key's use of a context followed its last import](../bugs/a-keys-context-followed-its-last-import.md) | 0.6.0 | current |
| [A key that was destroyed at format 4 did not keep its numbers](../bugs/a-key-destroyed-at-format-4-left-nothing.md) | 0.6.0 | current |
| [Watchers heard twice of a kept delete](../bugs/a-kept-secret-was-deleted-twice.md) | 0.6.0 | current |
| [A kept delete was erased as soon as the time was mended](../bugs/a-kept-delete-was-erased-early.md) | 0.6.0 | current |
| [A key was in use between the writes of its import or restore](../bugs/a-half-imported-key-was-used.md) | 0.6.0 | current |
| [A full key stayed overdue after the advised write](../bugs/a-full-key-stayed-overdue.md) | 0.6.0 | current |
| [A deleted or destroyed password was read from a copy](../bugs/a-deleted-password-had-a-copy.md) | 0.6.0 | current |
| [A write of several secrets committed, and got 429](../bugs/a-committed-write-got-429.md) | 0.6.0 | current |
| [A writer's wrong clock decided a lifetime](../bugs/writers-clock-decided-a-lifetime.md) | 0.5.0 | current |
| [`previous` gave a value that had never been current](../bugs/previous-gave-a-pending-value.md) | 0.5.0 | current |
| [A keyed write took a live lock](../bugs/keyed-write-took-a-live-lock.md) | 0.5.0 | current |
| [A rollback restored a value that was never current](../bugs/a-rollback-across-a-gap-in-the-history.md) | 0.5.0 | current |
| [A writer's dates could drop a key's version at once](../bugs/a-retirement-dated-by-its-writer.md) | 0.5.0 | current |
| [A new secret's lifetime ended the deleted one whose name it took](../bugs/a-lifetime-ended-a-kept-secret.md) | 0.5.0 | current |
| [What a wrong time had dated outlived `time set`](../bugs/wrong-time-outlived-its-correction.md) | 0.4.0 | current |
| [A watch went on in another app](../bugs/watch-went-on-in-another-app.md) | 0.4.0 | current |
| [A watch skipped its first changes after a lapsed lease](../bugs/watch-skips.md) | 0.4.0 | current |
| [A watch that resumed from before a share didn't tell of it](../bugs/watch-from-before-a-share.md) | 0.4.0 | current |
| [A change of metadata erased a secret that a wrong time had hidden](../bugs/vault-write-erased-a-hidden-secret.md) | 0.4.0 | current |
| [A used proposal for a rotation said "Done" again](../bugs/used-rotation-says-done.md) | 0.4.0 | current |
| [Two secrets of one read came from two moments](../bugs/two-secrets-of-two-moments.md) | 0.4.0 | current |
| [A watch was too old although nodes remembered](../bugs/too-old-although-a-node-remembers.md) | 0.4.0 | current |
| [Sweeps of expiries slow other apps, and make none late](../bugs/sweeps-of-expiries-slow-others.md) | 0.4.0 | current |
| [A watch stayed silent when its prefix became a share](../bugs/share-under-a-watch.md) | 0.4.0 | current |
| [Servers' clocks and an unrelated write erased live secrets](../bugs/servers-clocks-erased.md) | 0.4.0 | current |
| [The servers' clocks alone could end the wait before a key's destruction](../bugs/servers-clocks-ended-a-keys-wait.md) | 0.4.0 | current |
| [A new generation's seed passed through the registry under generation 0](../bugs/seed-passes-through-the-registry.md) | 0.4.0 | current |
| [After a time that was set back, a rollback changed nothing and exited with 0](../bugs/rollback-trusted-a-lowered-floor.md) | 0.4.0 | current |
| [`rollback` left bad values, revived hidden ones, and exited with 0](../bugs/rollback-misjudges.md) | 0.4.0 | current |
| [A rollback left a revived secret](../bugs/rollback-left-a-revived-secret.md) | 0.4.0 | current |
| [`rollback` kept a bad deploy's lifetime](../bugs/rollback-kept-a-bad-lifetime.md) | 0.4.0 | current |
| [`rollback` trusted dates that `time set` had made wrong](../bugs/rollback-across-a-correction.md) | 0.4.0 | current |
| [One write id applied twice](../bugs/retry-applied-twice.md) | 0.4.0 | current |
| [Sixteen restores took versions past 2^53](../bugs/restores-used-up-the-versions.md) | 0.4.0 | current |
| [A password turned into JSON after Vault's delete](../bugs/plain-secret-turns-json.md) | 0.4.0 | current |
| [One wrong clock took an app's idempotency keys until its time came](../bugs/one-date-ahead-locks-the-keys.md) | 0.4.0 | current |
| ["Not found" had no version](../bugs/not-found-had-no-version.md) | 0.4.0 | current |
| [The command said "not applied" for changes that were](../bugs/not-applied-but-applied.md) | 0.4.0 | current |
| [A listing of a share gave a `next` that no request could send](../bugs/next-too-long-under-a-share.md) | 0.4.0 | current |
| [A lost value failed every read by prefix around it](../bugs/lost-value-hides-its-neighbours.md) | 0.4.0 | current |
| [A page of over 1,000 names was of several moments](../bugs/long-page-of-two-moments.md) | 0.4.0 | current |
| [A lifetime that began while time was ahead outlives `time set`](../bugs/lifetimes-outlived-a-correction.md) | 0.4.0 | current |
| [A late repeat of a put brought an expired value back](../bugs/late-repeat-revives-an-expired-value.md) | 0.4.0 | current |
| [A keyed rotation kept its 429 after room was made](../bugs/keyed-rotation-keeps-its-429.md) | 0.4.0 | current |
| [A key's change ignored `If-Match`](../bugs/key-change-ignores-its-condition.md) | 0.4.0 | current |
| [A plain secret that a rollback hid turned into JSON at older nodes](../bugs/hidden-plain-turned-json-at-older-nodes.md) | 0.4.0 | replaced by [Serving only formats 6 and 7](../serving-only-formats-6-and-7.md) |
| [A held write applied again if it had no `Date`, or a new one](../bugs/held-write-without-a-date.md) | 0.4.0 | current |
| [A suspended node applied an old write over a newer one](../bugs/held-write-applies-again.md) | 0.4.0 | current |
| [One app's expiries made a block that no link carried](../bugs/expiries-make-too-large-a-block.md) | 0.4.0 | current |
| [A named key's version was used before a majority had its seed](../bugs/encrypted-under-an-unsaved-seed.md) | 0.4.0 | current |
| [A destroyed key stayed in `set-aside/`, and nobody was told](../bugs/destroyed-key-stays-aside.md) | 0.4.0 | current |
| [A write was dated after a later one](../bugs/dates-fell-along-the-log.md) | 0.4.0 | current |
| [A conditional write turned a plain secret into JSON](../bugs/cas-write-turned-a-secret-json.md) | 0.4.0 | current |
| [A rollback that nobody notices gave a generation a second seed](../bugs/an-unnoticed-rollback-repeats-seeds.md) | 0.4.0 | current |
| [A write was dated before its sequencer's machine slept](../bugs/a-write-dated-before-a-suspension.md) | 0.4.0 | current |
| [A certificate from before the genesis could get keys of two secrets](../bugs/a-certificate-from-before-the-genesis.md) | 0.4.0 | current |
