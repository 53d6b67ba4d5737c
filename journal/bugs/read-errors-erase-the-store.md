# Read errors that passed made every node erase its store

**Found by** a model tester of the store.

**How it showed.** For 20 s every read of a segment failed, as when shared storage is away. No byte changed. Afterwards each node's
segments were gone, whether it had been running or starting.

**Cause.** Every failed read counted as damage. The index forgot the value's place, so the segment looked empty, and upkeep unlinked it without
asking whether anyone had given a replacement. A start that could not read its checkpoint began with an empty index, saved that, and removed the rest.

**Fix.** Three rules, none of which asks whether the read failed or gave wrong bytes:

- A segment in which a value went missing stays until the value is back, or until all of the segment has been read without a gap and lacks it. While peers
  give nothing, the store searches those segments itself (`maintenance/salvage.rs`). Frames name their values, so this works after a restart too.
- A store that lacks records, or whose open had to skip something and which has applied nothing since, commits no checkpoint and removes no file. The exception is a
  disk that is too full for a copy which a peer is answering.
- An open fails while a read does, or while no frame at all opens, and is tried each second. It goes on without those bytes after five tries if a majority is storing blocks, or after two minutes if few reads fail.

A failed sync leaves its bytes in Linux's cache, marked clean, so a restart took them for stored. An open now drops the last segment from the cache first.

**What failed.** The first design only retried failed reads. Then one bad sector would have kept a node down for good, where it used to heal. The second kept each
value's place beside a list of suspects, which helps neither after a restart nor when a record comes from a peer and its value is only here. The first rule for upkeep was "has all its
records", and the test with reads that give zeros broke it: an empty state has all its records.

**Cost,** not measured: a start reads its last segment from the disk; a copy writes no checkpoint until it has all records; values that are found again are written again.

**Tests.** `store/tests/store/outages.rs`, and `outages::a_store_with_a_bad_sector_is_opened_without_it_only_beside_a_majority` of the node.
