# A page of over 1,000 names was of several moments

**Found by** a model tester of the core.

**How it showed.** Under writes, a quarter of such pages listed a version above their own.

**Cause.** Each 1,000 names were read from a later state, and the page kept the first one's version.

**Fix.** The page ends before a later part, unless the node's recent changes show that nothing under the prefix has changed.

**Cost.** A prefix that is being written is listed in shorter pages; not measured.

**Test.** `a_long_page_is_of_one_moment` in `crates/kedge/tests/truth.rs`.
