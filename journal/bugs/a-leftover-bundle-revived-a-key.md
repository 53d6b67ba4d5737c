# A leftover bundle brought back a withdrawn key

**Found by** seed 410816 of [the check of rights](../rights-lives.md).

**How it showed.** A bundle was proposed. Another listing then gained one of its roots, and lost it again. The proposal still passed, and so trusted that root again.

**Cause.** It rested on the listings that had one of its keys. None had, both when it was made and when it was signed.

**Fix.** The registry notes the keys of each order for a named CA, and each key that an order or a keeper withdraws. That ends the earlier proposals with such a key.

**Cost.** Format 7. The fix was written for format 6, and missed release 0.6.0, since it made two files import each other. At format 6 it would now part the replicas of two releases, which apply one log.
Keys are noted by 16 bits, so that no keeper can add over 1 MB to the registry's state. So one pair of unrelated keys in 65,536 ends a proposal needlessly.

**Test.** `a_proposal_brings_back_no_key_that_was_listed_and_withdrawn_while_it_waited`, and `at_format_6_the_log_notes_no_repeated_removal_and_no_key`.
