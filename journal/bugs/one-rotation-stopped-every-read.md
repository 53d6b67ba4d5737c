# One key's rotation stopped every app's reads

**Found by** a model that checked its record of clients' requests under random faults, on real processes.

**How it showed.** A connected majority could store no block, since the other regions were dead or two disks of three hung. One app rotated a named key, and got 504. From then on every read of every app got 503 at every node. With no named key at all, one carried put and a rolling restart did the same.

**Cause.** A seed must not be used before a majority has stored it. The node ensured that by holding back every read whose head was at or above a carried block with a seed, since it gives a read its permit before it knows the name. A node that had restarted took its last block for such a one. That costs a few milliseconds while blocks are stored, and never ends while they are not.

**Fix.** Only an answer that rests on such a seed waits, after it was read, as it already did for the witnesses. After 3 s it is refused at once. The store no longer hides unsaved versions, so one rule covers both. A node that has restarted reads the block at the stored height from its log, to learn which versions are safe.

| Not chosen | Why |
|---|---|
| Carry no block with a seed | A sequencer of 0.7.0 still would, so a node could not rely on it. And each rotation would cost the writes behind it a round trip |
| Go on with the older version | Another node may have acknowledged the rotation |
| Take a seed that a majority remembers | A power cut loses it, and what it has sealed |

**Cost.** No format. The rotated key can't encrypt or sign until a majority stores again, but its older versions work. A node that has copied its state at a carried block refuses all named keys until then, where it used to borrow.

**Tests.** `a_carried_rotation_holds_up_no_other_key_and_no_secret_even_after_a_restart`, and `a_version_is_used_only_once_a_majority_has_stored_its_seed`.
