# A dismissed certifier's certificates lasted as long as it chose

**Found by.** A model tester of access, by reading.

**How it showed.** A certifier could give itself a certificate for a hundred years. Its dismissal ended only renewals.

**Cause.** Only renewable certificates named their certifier, and only a renewal looked at that.

**Fix.** Every certificate from the registry names its certifier. From format 4 a dismissal, or the raise for earlier ones, sets an end 90 days on,
which each request is held to, also on an open connection. Each app has its own end, so that another duty and dismissal prolong nothing.
A model tester found that a cluster restored from an earlier format's backup had no such end, since it is never raised. There it now counts from the backup.

**Tried and dropped.** On paper: ending them at once. Changing a deployment job's key, or an admin's, would then cut off every client that it has
certified, which the manual says it does not. A cap on `--lifetime` would have broken certifiers that are still trusted. 90 days is the default
lifetime, so the usual certificate is not cut short. To end them sooner there are `app revoke` and `root retire`.

**Cost.** Format 4. One look in a small map for each request of such a client. Not measured.

**Test.** `a_certificate_is_refused_once_its_certifiers_grace_is_over`, and the two tests of certifiers in the registry's `papers`.
