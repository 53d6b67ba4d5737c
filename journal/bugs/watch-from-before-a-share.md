# A watch that resumed from before a share didn't tell of it

**Found by** a model tester of the clients, and while fixing [its first form](share-under-a-watch.md).

**How it showed.** A client listed `@billing/rates/`, the admins signed the share, and the client's watch went on from the
listing's version at another node. It never heard of the secrets that the share had brought. A watch of an app's own `''` heard
nothing of the names that a new share hid, nor of their last deletes.

**Cause.** A share is in the view, and a watch's place is in the log. Nothing related the two, and in a quiet cluster a listing
had the same version before and after the share.

**Fix.** From format 4 the sequencer writes an empty record for each `@OWNER/` of an app, before any write under that view. A
watch from before that version gets `too_old` if its prefix is under the mount, or if it covers the mount and the app has names
there. So does one that would pass over a change because a share hides its name. Other watches go on.

**Not taken.** Noting the log's version in the share, which can't tell two listings at one version apart. Ending every watch of
`''`, which most shares don't touch.

**Cost.** One record for each pair of apps, written again after a recovery. The raise ends each watch of a share once. The
sequencer walks the apps when they change; not measured. Below format 4 the bug stays, and `status` says so.

**Test.** `a_watch_from_before_a_share_ends_if_its_names_have_changed_their_meaning` in `crates/kedge/tests/roles.rs`, and
`python/tests/test_shares.py`.
