# Nothing showed that a key had stopped rotating

**Found by** a model, reading the manual for admitted limits.

**How it showed.** A key whose app's quota was full, or which had 1,000 versions, stayed overdue. `status` said nothing, and no alert fired.

**Cause.** Only the sequencer's schedule knew of the refusal.

**Fix.** Each node's report names up to 16 apps with a rotation that is over 10 s late. It reads that from the index, so it does not depend on why. `status` and an alert show it.

**Cost.** Format 6. Each report looks once at every app that has a key with a period, which was not timed.

**Test.** `status_names_an_app_whose_key_cannot_rotate` in `kedge/tests/keys.rs`.
