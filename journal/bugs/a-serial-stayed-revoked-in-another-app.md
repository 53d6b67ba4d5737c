# A restored serial number stayed revoked

**Found by** a model, with its seeded check of rights.

**How it showed.** `app revoke old --serial` and then `app restore pay --serial` both said "Done". A certificate of the user's own CA was still refused.

**Cause.** A serial number is listed for all apps, and under the one that the order named. The restoration dropped only the first entry and its own app's.

**Fix.** It drops every app's.

**Cost.** Format 6. Before it, restore under the app that the revocation named.

**Test.** `a_serial_number_is_restored_whichever_app_its_revocation_named`. The seeded check no longer takes either answer.

**The same by time, and in long lists.** The first fix knew a serial number by its name. `app restore --between` and lists of over 48 KiB have only hashes, so they still restored it in part. Seeds 300753, 400436 and 400681 of that check showed it, where two revocations fell in one second.
From format 7 the rule goes by hashes, since no other name is listed both with the URIs and under an app. By time, it drops only entries from within that time. The plan names the other apps.
Each restoration then looks into every app's list. Format 6 keeps the rule by names, down to the order of the ids, since replicas of 0.6.0 apply the same log. Its test is `a_restoration_by_time_or_by_a_long_list_ends_a_serial_numbers_revocation_in_every_app`.
