# A new mapping revived a certificate that was revoked by its serial number

**Found by.** A model tester of who gets in and who is kept out.

**How it showed.** The CA was added again with a mapping to another app, and the stolen certificate read that app's secrets. By reading, `app prune`
could revive such a certificate too, if the clocks were wrong.

**Cause.** Serial numbers were kept by app, and a mapping decides the app. The check that bars what a pruned entry had barred looked in only one
table.

**Fix.** A serial number also goes into the table of URIs, which holds for every app, and both checks look in both tables.

**Tried and dropped.** On paper: an entry for each CA would spare equal serial numbers, but a CA that is listed again under a new certificate or a
name has another hash.

**Cost.** Format 4, and two entries for each. Another CA's certificate with the same serial number is refused too. Earlier revocations must be
repeated, since the tables hold only hashes.

**Test.** `a_serial_number_stays_revoked_in_another_app_and_after_its_entry_is_pruned` in `server/tests/identity.rs`, and
`trust::a_serial_number_is_revoked_and_restored_in_every_app`.
