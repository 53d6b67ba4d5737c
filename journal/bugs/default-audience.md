# Two clusters took each other's tokens

**Found by.** A model tester of the project's defaults.

**How it showed.** The manual left `--audience` at `kedge`. With one issuer and mappings that match, a token for staging logged in at production.

**Cause.** An audience is all that a token says of its cluster, and the default was the same for all.

**Fix.** A new issuer's default is `kedge-` and 16 digits of the cluster's id, and the command prints it. Giving the order again without `--audience` keeps the present one, so no running client is locked out.

**Tried and dropped.** The first fix kept the default, and noted in a file beside the issuer's keys which cluster had it. That missed clusters that are set up from different folders.
No fix that keeps the default can catch those: they exchange no message and share no file, so each does what it would do alone, and takes the token.

**Cost.** A script that adds a new issuer with no `--audience`, for tokens that say `kedge`, must now say so. Until then each login is refused, with the audience that it needs and both ways to mend that.
Issuers from earlier releases keep `kedge` until their admins move them. On real processes, one that 0.3.0 had listed took its tokens after the roll, the raise, and new keys.

**Test.** `clusters_with_the_default_audience_take_none_of_each_others_tokens`, and `an_issuer_keeps_its_audience_when_its_keys_are_listed_again`.
