# Running clients lost their certificates

**Found by** a model tester of the clients.

**How it showed.** After an outage that outlasted a login's certificate, requests got 403 and watches ended for good. An agent
slept through the last 20 s of a renewable certificate. One that could not reach the beacon was locked out once its seeds had
gone. A renewal that was on its way overwrote an admin's new certificate for the same key.

**Cause.** The old certificate was tried before the next login. A renewal's pauses grew to a minute whatever was left. Logins and
renewals knew only the profile's seeds. A renewal was saved if the key was the same.

**Fix.** Requests wait for the login once the certificate has ended, and a watch outlasts 15 s of refusals. Pauses are at most a
quarter of what is left. The last lease's members are asked too, and Python hands `kedge login` the nodes that it knows. A renewal
is saved only over a certificate with its serial number.

With only that, one watch in four still ended: a request that was out when service returned met the old certificate's refusal. While
a login is due, or has just ended a lapse, a refusal is now reported as `Unavailable`, unless the registry refuses the login.

**Cost.** A revoked client that logs in hears so from its watch 15 s later. It gets nothing meanwhile.

**Test.** `test_a_watch_outlasts_a_pause_in_which_its_certificate_ends`, `test_a_client_logs_in_after_its_seeds_have_gone`,
`no_pause_outlasts_the_certificate`, and `a_running_client_renews_after_its_seeds_have_gone` and
`a_renewal_does_not_overwrite_an_admins_new_certificate` in `crates/kedge/tests/truth.rs`.
