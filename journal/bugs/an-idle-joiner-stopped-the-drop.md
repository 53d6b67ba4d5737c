# A joiner with a full disk kept dead members from being dropped

**Found by** a model, as a tester of membership.

**How it showed.** Three of five members died above a floor of 3, beside a joiner that stored nothing. Every request was refused until the joiner was killed too.

**Cause.** Two rules waited for each other. The silent were marked only if the rest were a majority of all slots, the joiner's too. The joiner was sent back only once the unmarked members had a majority.

**Fix.** The leader judges whether the rest could go on without the joiners that store nothing. The window then sends those back. What an anchor must prove is unchanged.

**Cost.** Nothing. Such a wave takes the window's 0.6 s longer than one without a joiner.

**Test.** `a_joiner_that_stores_nothing_does_not_keep_the_dead_from_being_dropped` in `crates/registry/tests/rules/dropping.rs`.
