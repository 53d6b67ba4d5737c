# `restore --app` added its waits to lifetimes

**Found by** a model, as a tester.

**How it showed.** Under a rate of 6 writes a second, tokens of 50 s ended up to 68 s late, and some were written after their end. The command exited with 0.

**Cause.** A put has a `ttl`, not an end. That was worked out once, outside the retries, and was at least 1. `rollback` had a copy of the same lines.

**Fix.** Both commands share one writer. At format 6 it sends the end itself, and the sequencer refuses one that has passed. Below that it works the `ttl` out for each attempt, and leaves out what has ended.
The fix's tester found that a restored lifetime could erase what AWS's `DeleteSecret` keeps. The command now names such a secret and leaves it.

**Cost.** One more read for each secret with a lifetime. Below format 6 an end can still be late by a put's slack and the library's own retries, which is under 10 s.

**Tests.** `test_a_restored_lifetime_erases_no_deleted_secret`, `a_restored_token_ends_when_it_did` in `crates/kedge/tests/putting_back.rs`, and `each_attempt_has_only_what_is_left_of_a_lifetime`.
