# A restored serial number stayed revoked

**Found by** a model, with its seeded check of rights.

**How it showed.** `app revoke old --serial` and then `app restore pay --serial` both said "Done". A certificate of the user's own CA was still refused.

**Cause.** A serial number is listed for all apps, and under the one that the order named. The restoration dropped only the first entry and its own app's.

**Fix.** It drops every app's.

**Cost.** Format 6. Before it, restore under the app that the revocation named.

**Test.** `a_serial_number_is_restored_whichever_app_its_revocation_named`. The seeded check no longer takes either answer.

**What stays.** `app restore --between` has only hashes, and still drops only its own app's entry and the common one. Seed 1246 of that check shows it when two revocations fall in one second.
