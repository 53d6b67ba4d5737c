# `admin set` did not end earlier issuers

**Found by.** A model tester of who gets in and who is kept out.

**How it showed.** Whoever had an ended issuer's profile pasted the public list of successions into it. Its node joined, and got the master secret. It
worked whenever enough of its signers were still admins. Platforms and releases had the same form.

**Cause.** A signature covered only the statement. The list that said which admins had given it was unsigned.

**Fix.** Admins who are named from format 4 on sign a platform, an issuer or a release together with their own set. Such a set has a generation from
2^20 on, so a paper says how it must be checked, with no view at hand, and no stored layout changes. A set from before can't be mended: nothing tells
its own papers from its predecessors'. `admin set` with the same keys, after the raise, ends them all.

**Tried and dropped.** Requiring bound signatures from the raise on would have ended every working issuer at the raise, in silence.

**Cost.** Format 4. An upgraded cluster whose admins have ever changed must repeat `admin set`, and make its issuers again.

**Test.** `trust::a_later_list_of_admins_does_not_revive_what_earlier_ones_endorsed`.
