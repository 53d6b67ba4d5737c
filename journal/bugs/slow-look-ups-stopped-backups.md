# Slow look-ups stopped backups

**Found by** a model, as a tester.

**How it showed.** While each look-up took 6 s, `kedge backup` found no key node.

**Cause.** An admin's connection to a node counted the look-up towards its handshake's time-out. Each node has its own name, so each try met a first look-up.

**Fix.** The time-out begins after the look-up, as a client's does.

**Cost.** None.

**Test.** `a_backup_is_taken_while_look_ups_are_slow` in `crates/kedge/tests/networks.rs`.
