# A certificate outran its entry in the admin log

**Found by** a model, by reading what waits for the witnesses. A rule test then showed it.

**How it showed.** With two witnesses down, the registry still gave certificates for `app issue`. A rollback of every disk would then take their entries from the admin log unnoticed, while they stay valid.

**Cause.** The answer to that order is a certificate, and not "Done". It was given before the check that every other order's answer passes.

**Fix.** It waits for the witnesses too. The other way was to leave certificates out of the guarantee, but then the log could not be trusted to name each client that a delegate has let in.

**Cost.** One more wait of a round trip to the second witness. While two are down, `app issue` through the registry fails. Logins and renewals make no entry, and go on.

**Test.** `a_certificate_is_given_only_once_the_witnesses_know_of_its_entry`.
