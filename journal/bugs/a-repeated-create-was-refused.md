# At format 5 a repeated create with a period was refused

**Found by** a model, as a tester of the fixes to named keys.

**How it showed.** A service's instances each made its key at their start, and some got 400. For an older key all did.

**Cause.** [The guard against a half-made key](one-call-to-a-key-took-two-writes.md) can't tell one from a key that a rival is making, or that never had a period.

**Fix.** The guard is undone. It failed plain use, and the bug takes a kill between two writes.

**Cost.** Until the raise such a kill leaves a key with no period, as in 0.5.0. The repeat's answer shows that.

**Test.** `at_format_5_a_create_with_a_period_passes_for_a_key_that_exists` in `kedge/tests/key_upgrades.rs`.
