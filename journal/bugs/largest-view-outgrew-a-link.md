# The registry's largest state did not fit a link

**Found by** the model that wrote the list of sizes in `docs/storage.md`.

**How it showed.** In a test only. With every documented limit reached at once, a view has 75 MiB, and a recovery keeps it twice. A replica that needed that snapshot would never have got it.

**Cause.** The [last bound](long-history-stops-joins.md) came from a sum by hand, which left out delegates' duties, revoked apps and the longest names.

**Fix.** A link carries 256 MiB, and a test builds that view. **Cost:** none until such a message is sent.

**Test.** `server/tests/sizes.rs`.
