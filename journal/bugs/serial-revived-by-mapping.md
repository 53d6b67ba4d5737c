# A new mapping revived a certificate that was revoked by its serial number

**Found by.** A model tester of who gets in and who is kept out.

**How it showed.** The CA was added again with a mapping to another app, and the stolen certificate read that app's secrets. By reading, `app prune`
could revive such a certificate too, if the clocks were wrong.

**Cause.** Serial numbers were kept by app, and a mapping decides the app. The check that bars what a pruned entry had barred looked in only one
table.

**Fix.** A serial number also goes into the table of URIs, which holds for every app, and both checks look in both tables.

A second model tester showed that this left every revocation from before the raise open, and the tables hold only hashes, so none can be
moved. A mapped client is therefore also looked for in every table once, at its handshake. That needs no format.

**Tried and dropped.** On paper: an entry for each CA would spare equal serial numbers, but a CA that is listed again under a new certificate or a
name has another hash.

**Cost.** Format 4, and two entries for each. Another CA's certificate with the same serial number is refused too. A mapped client's handshake looks in each app's table. Not measured.

**Test.** `a_serial_number_stays_revoked_in_another_app_and_after_its_entry_is_pruned` in `server/tests/identity.rs`, and
`trust::a_serial_number_is_revoked_and_restored_in_every_app`.
