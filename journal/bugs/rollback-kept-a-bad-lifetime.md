# `rollback` kept a bad deploy's lifetime

**Found by** a model tester of the clients.

**How it showed.** A deploy wrote permanent secrets with a `ttl`. The rollback exited with 0, and they then expired with their
histories. It also called a secret lost that had been hidden at the time, erased, and put again.

**Cause.** A lifetime belongs to the record, not to a version, and no block said what a put or an erasure had replaced.

**Fix.** From format 4 a block says so, for a put with a lifetime on either side and for the erasure of a hidden secret. The
rollback gives each secret the lifetime that it had, or none. An end that has moved later stays. Below format 4 it names the
secrets whose lifetimes it can't judge, and exits with 3. The first try left the new field out of the store's own copy of a
block's layout, so such a block could not be read back. A node's rules test caught that.

**Cost.** About 13 bytes in a block for each such write, and 8 for each of a node's recent changes; not measured. Below format 4 a
lifetime that a deploy took off stays off.

**Test.** `crates/kedge/tests/rollback.rs`, whose model now compares lifetimes too.
