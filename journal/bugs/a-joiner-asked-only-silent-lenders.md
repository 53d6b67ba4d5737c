# A joiner that was cut from its region failed every read

**Found by** a model, as a tester of the core.

**How it showed.** It passed `/servingz` and reached five members of nine, but each read got 503 after 3 s.

**Cause.** Lenders were ranked by whether the sequencer heard them, and then by region. Only a decline sent a read abroad, and silence was forgotten after a second, so every read asked the same four.

**Fix.** A read goes abroad after two silences. A peer that stayed silent while another answered comes last for a minute, or until it answers.

**Not chosen.** Remembering every silence. After a node's own cut, its best lenders would come last.

**Cost.** The first reads after such a cut take 0.7 s.

**Test.** `a_node_that_is_cut_from_its_own_region_borrows_abroad_and_remembers_that` in `crates/node/tests/rules/loans.rs`.
