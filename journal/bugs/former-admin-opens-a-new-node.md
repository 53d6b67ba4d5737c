# One former admin and one node's host read secrets from after custody

**Found by.** The project's own records admitted it, and a model tester then showed it on processes.

**How it showed.** After every step of custody, the first admin started his old copies of the servers. The host of a new node deleted
`replicas-….pem`, let the node join that old cluster, and put the true log back. After `recover --accept-loss` his old certificate read a later
secret.

**Cause.** A disk's keys came from its platform and the registry's first root, and the only thing that told a node which replicas count was a file
that its host could delete.

**Fix.** The knowledge is now part of the key. At each change of admins or replicas the registry adds a *guard* to the view: the admins, the replicas
and the former replicas. A node mixes it into its disk keys, and stores new data under the newest. Its process takes a guard only together with the
rule that no replica outside it is heard again. So a host can withhold the guard, and the data stays shut, or give it, and the old replicas are cut
off.

Order matters. A barred replica could first give the node a forged view, and the true registry then the keys. So a node that has had a view from a
barred replica gets no guard until a true replica's seal matches its view. A running node takes a new guard from the view itself, so that a host can't
keep it on old keys by dropping an admission. A recovery keeps the guards of every history whose admins it knows.

What stays: what a node stored before the guard, until it is rewritten. No later order reaches an old disk with the old keys. And by reading, a
present replica whose own host deletes its memory can be fed a forged state by former ones, and passes the guard.

**Tried and dropped.** On paper: deriving disk keys from later roots, as [the first design](../replacing-the-root.md) proposed. A root is a secret
that a rollback or a fork can lose, and with it every disk's newest data. It also left the order of messages open. A guard is public, so any node's
view brings it back.

**Cost.** Format 4. A few hundred bytes of view for each change. A registry that has gone back past a guard can't open the newest files until
`recover` has brought the guard back, as after a release's revocation. Not measured.

**Test.** `aside::what_is_stored_under_a_guard_opens_only_with_that_guard` in the node's rules, the tests in `server/src/node/guarding.rs`, and
`trust::disks_get_a_guard_that_bars_former_admins_replicas_and_no_later_one`.
