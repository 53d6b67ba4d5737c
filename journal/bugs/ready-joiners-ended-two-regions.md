# A roll that obeyed `/readyz` left members in one region

**Found by** a model, as a tester of membership.

**How it showed.** With members 4, 1 and 1 in three regions, the replacements of the two lone ones were ready while they still copied. Once the old two were stopped, no write passed again.

**Cause.** A joiner counted heads, not regions. A block needs members of two regions, and only a stored block makes a joiner a member.

**Fix.** A joiner is ready early only if members that are heard remain in two regions, whichever are stopped for it and for the joiners before it.

**Not chosen.** Counting a whole joiner as the second region. A recovery reasons from which members could have gone on alone, so that would change what it must wait for.

**Cost.** On uneven regions a roll is slower: the second joiner above waits for a copy to end. The tester's script gave up waiting for that on its slow link, so it now lifts the limit after 150 s. It still fails on 0.5.0. A first rewrite, which stopped each old node as soon as its own replacement was ready, passed on 0.5.0 too, and was dropped.

**Test.** `a_joiner_is_ready_early_only_if_any_stop_leaves_members_in_two_regions` in `crates/node/tests/rules/joiners.rs`.
