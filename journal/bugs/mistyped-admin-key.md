# `admin set` took a key that was no key

**Found by.** A model tester of who gets in and who is kept out.

**How it showed.** One wrong digit locked the only admin out for good. With three admins, every backup failed, since the admins are the escrow's
holders.

**Cause.** `admin set` was the one command that did not check that a key is a point of the right order.

**Fix.** The command and the registry both check it. That catches 15 of 16 slips. The rest name a key that nobody has, which only its owner's
signature could show.

**Cost.** None.

**Test.** `trust::new_admins_are_real_keys_and_come_with_no_foreign_signature`.
