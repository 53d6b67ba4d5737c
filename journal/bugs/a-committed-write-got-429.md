# A write of several secrets committed, and got 429

**Found by** a model, as a tester of the clients.

**How it showed.** While slow readers used a node's memory, 12 of 38 writes of 100 secrets that got 429, which means "not applied", had applied.

**Cause.** An answer of over 4 KiB takes memory from its app's share, and is replaced by a refusal if there is none. That rule was older than the only write with a long answer.

**Fix.** The answer's memory is taken before the write is sent on, and no write's answer passes that rule. The library's replies to writes are a few bytes, and HTTP/2 sends an answer with or without memory.

**Cost.** A write of several secrets holds about twice its names' length more while it is under way.

**Test.** `a_write_that_has_applied_is_answered_although_the_memory_has_run_out` in `crates/front/tests/rules/memory.rs`.
