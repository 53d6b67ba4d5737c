# One admin could end all administration by padding a proposal

**Found by.** A model tester of who gets in and who is kept out.

**How it showed.** An admin appended junk entries to the signatures of an `admin set` proposal, even of his own removal. `proposal show` printed the
same. With 67 KB of them no new key node was attested, and with 580 KB every order was refused.

**Cause.** The registry stored a succession as it came, and successions travel in every order, session and certificate. Signatures that did not count
were ignored, but kept.

**Fix.** A replica refuses a succession with any entry that is not a present admin's valid signature. The command drops such entries from every part
of a proposal before it signs, checks the proposal's own list of successions back to the trust root, and trims the lists that it gets from the
registry or the profile. So a cluster that was padded under 0.3.0 takes orders from this release's command again.

**Tried and dropped.** Trimming in the log's command would have had to wait for the raise, since replicas of two releases apply the same log.

**Cost.** None measured. No format: a replica makes the check before it passes the order on, and the log's command makes it from format 4.

**Test.** `trust::new_admins_are_real_keys_and_come_with_no_foreign_signature` in the registry's rules.
