# `admin set` did not say that clients stay in

**Found by** a model tester.

**How it showed.** Before format 6, `admin set` said "Done", and its help said that the departing admins' clients are cut off. They were still served.

**Cause.** Only a set of format 6 can [disown its leavers](a-former-admins-certificates-lasted.md). The command left that out in silence.

**Fix.** Each signer is told that those clients stay, for which keys, and how to end them. That goes by the signed set, so it also holds for `--keep-clients`, and for a proposal that is signed after the raise.

**What stays.** Until the raise, such clients must be revoked by name. Servers of 0.5.0 apply the same log, and know no other way. Refusing the order would keep a hostile admin in office.

**Test.** `admin_set_says_when_the_departing_admins_clients_stay_in`, on servers of 0.5.0 too.
