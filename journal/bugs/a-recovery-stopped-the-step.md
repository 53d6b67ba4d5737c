# Survivors could not step over a recovery's empty blocks

**Found by** a model, as a tester of the fix for [empty blocks](an-empty-block-stopped-the-survivors.md).

**How it showed.** Two members of five were off during a recovery that lost nothing. No write followed, and the others died. `node remove` waited for ever.

**Cause.** A step needs the same version on both sides. A recovery raises the version to its era's first, with no write.

**Fix.** An era's first version stands for the one from which its recovery went on.

**Cost.** None. Where a recovery did not know that version exactly, the survivors still wait.

**Test.** `a_node_steps_over_a_recoverys_empty_blocks_unless_it_has_missed_a_write` in `crates/node/tests/rules/gaps.rs`.
