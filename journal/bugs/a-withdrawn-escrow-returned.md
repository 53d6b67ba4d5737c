# A withdrawn escrow returned after a second recovery

**Found by** a model, as a tester of [the fix for tokens and proposals](two-recoveries-shared-their-tokens.md).

**How it showed.** Without witnesses, two plain recoveries from one snapshot began one era. A `backup escrow` that was withdrawn between them then passed, and its holder could open the next backup alone.

**Cause.** That fix put the recovery's branch into each order's basis. An escrow gets its order only with its last signature, so its proposal has no basis, and named only the era. I had assumed that everything which can wait has one.

**Fix.** From format 8 an escrow also names the view's last recovery. Of the other proposals without a basis, a recovery has a challenge, new admins and machines' papers don't end with a recovery, and `format raise` is made at an earlier format.

**Cost.** Up to 11 bytes in the escrow, and so in each backup.

**Test.** `two_recoveries_that_begin_one_era_share_no_escrow`.
