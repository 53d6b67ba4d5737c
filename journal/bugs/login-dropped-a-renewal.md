# `kedge login` dropped a renewal that it could not save

**Found by** a model tester of the clients, by reading.

**How it showed.** With a certificate that is inline or read-only, `kedge login` and Python's `Client.login` gave the old one
until it ran out. The agent went on.

**Cause.** Each run started from the profile, and took a failed save for a failed renewal.

**Fix.** It gives the renewal out, and the next run goes on from the caller's copy: the `--out` file, or for Python a variable with
the certificate. Only a copy with the profile's key and serial number counts, so what an admin issues takes its place.

**Cost.** As with the agent, whoever loses that copy after the profile's certificate has ended needs a new one. Both warn of it.

**Test.** `login_goes_on_from_a_renewal_that_the_profile_cannot_keep` in `crates/kedge/tests/truth.rs`, and
`test_renewals_that_cannot_be_saved_outlast_the_profiles_certificate`.
