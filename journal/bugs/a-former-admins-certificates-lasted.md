# A former admin's certificates lasted for 90 days

**Found by** a model tester of access.

**How it showed.** An admin who had certified a client of their own kept its secrets after `admin set`.

**Cause.** [The grace](dismissed-certifiers-certificates.md) was meant for a change of keys, and every leaver got it.

**Fix.** The new set itself says whether it disowns the leavers, and does so by default. So the threshold signs that, `proposal show` and the log name it, and a recovery that repeats a forgotten `admin set` repeats it too. A separate order to keep the clients was dropped on paper, since one hostile admin could have given it beforehand.
The registry no longer signs a certificate that no node would take: for a disowned key that is an admin again, or, as another model tester found, under a CA that is not listed.

**Cost and what stays.** Format 6. A script that changes a certifying admin's key must add `--keep-clients`. `delegate add KEY --certify APP` brings an app's clients back.

**Test.** `a_former_admins_certificates_end_at_once_unless_the_new_set_keeps_them`.
