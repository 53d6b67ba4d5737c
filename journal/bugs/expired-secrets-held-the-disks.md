# Expired secrets got new ones refused on short disks

**Found by** a model, as a tester of the disks.

**How it showed.** An app whose short-lived secrets had all expired still got 429, with the advice to delete secrets that no list showed.

**Cause.** Expired secrets are kept for an hour while the app has room. Only the quota counted as room, but they counted against the app's share of the disks.

**Fix.** They are also erased early while the app takes over half of that share, if it would be within its share without them. Both clocks must still agree that they have ended.

**Tried first.** Erasing them whenever the disks are short. The simulator objected: on disks that something else had filled, that gave up the hour for nothing.

**Cost.** Hosts that fill the disks, or say that they are full, can end that extra hour. It still takes a dated write of the same app. The tester's script could no longer fill the disks with lifetimes of one second, so it now uses 45 s.

**Test.** `short_disks_erase_expired_secrets_early_once_a_writers_clock_agrees` in `crates/node/tests/rules/lifetimes.rs`.
