# Nothing checked that a node's records had the digest that it claimed

**Found by** a model tester, by reading. No wrong record has been seen.

**How it would show.** A bug in applying a put, or bad memory, leaves a wrong record. The node serves it, and passes for whole, also after a checkpoint and a restart.

**Cause.** From format 3 a node takes each change of its digest from the block, and only debug builds hashed the record too.

**Fix.** The scrub hashes the index's leaves as it passes them. One that differs gets its true digest, so the node stops serving and repairs that range from its peers.

**Cost,** not measured: about 2,500 records hashed a second, off the protocol's thread. A wrong record can still be served until the scrub comes to it, which at ten million values takes up to an hour.

**Test.** The store's `a_record_that_its_digest_does_not_cover_is_found`.
