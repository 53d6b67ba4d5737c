# One secret's history stopped every join

**Found by** a model tester of the store.

**How it showed.** With one secret of 1,000 versions of 64 KiB, a new node asked the same question for ever.

**Cause.** A span never cut a record, so the answer outgrew the link's 64 MiB, and the source dropped it in silence. A span also counted 80 bytes for a record, where one with a long history takes 38 KB.

**Fix.** A record with over 56 MiB of values is sent as a list of one, without them, and its values come in batches as any missing ones do. Spans count every revision. A link logs a message that is too large.
The bound is no lower because 0.3.0 takes only a span for an answer, and must still copy what it could.

The registry's state could outgrow a link too: a view may have about 50 MiB, and a recovery keeps it twice. So a link now carries 128 MiB.

**Cost.** None for other records. No new format.

**Test.** `store/tests/store/sizes.rs`.
