# A leftover grant undid a repeated removal

**Found by** seed 300720 of [the check of rights](../rights-lives.md).

**How it showed.** A certifier was removed, and `delegate add --certify` was proposed for it. An admin ran `delegate remove` again, which said "Done". The proposal still passed, and so brought that key's clients back.

**Cause.** The proposal rested on the key's duties and on its certificates' ends. A repeated removal changes neither.

**Fix.** The registry notes each removal, and refuses a grant to that key that was proposed before it.

**Cost.** Format 7. One admin can hold up a removed certifier's return, as any other restoration, until `admin set` removes them.

**Test.** `a_repeated_removal_ends_a_leftover_grant_of_that_key_and_no_other`.
