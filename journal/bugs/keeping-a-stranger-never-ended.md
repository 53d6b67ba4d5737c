# Keeping a stranger never ended, if a release had been revoked

**Found by** the simulator's disasters: seeds 6239 and 9637 of 20,000, on 9290ed2d. A script had pinned it, without a diagnosis.

**How it showed.** The nodes opened their disks again and again, and the key generation had passed 200.

**Cause.** A circle of three rules:
1. Until the kept node has shown its data, the newest view may have it, and is adopted. Once it has, only the node's own view does.
2. Each adoption repeats the revocation of the release, and so makes a new disk key.
3. A fenced node that gets a new key read its disk again, and showed no data meanwhile.

**Fix.** Two links are cut, each of which was wrong by itself. The recovery remembers what a process has applied while that process reads its disk again.
And a node reads again only if its store had [files that it had no key for](unread-files-came-back.md). That also spares a large store a second open in a recovery, and a garbled one its two minutes' wait at each order (seed 20628). The gain was not timed.

**What I rejected.** One new key for each recovery, not for each adoption. A view that shows later may already have used that generation under the revoked release.

**Tests.** `so_too_if_a_restarted_registry_has_revoked_it` in the simulator's scripts, `the_adopted_view_stays_while_…` in `registry/tests/rules/foundings.rs`, and `a_store_that_has_read_every_file_…` in `node/tests/rules/fence.rs`.
