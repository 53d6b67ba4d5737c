# Renewals were dropped after a new profile, or ended at one error

**Found by** a model tester of the clients.

**How it showed.** An agent whose profile was replaced by one with another PEM file renewed only in memory, and was locked out
after its next restart. In Python, one full `/dev/shm` ended the renewing thread for good.

**Cause.** The library read by the present profile, and saved by the first. Python caught only its own errors.

**Fix.** The library saves by the present profile. Python takes a failure to load the certificate for a failed login, and tries
again.

**Cost.** None.

**Test.** `a_renewal_goes_to_the_file_that_the_profile_names_now` in `crates/kedge/tests/truth.rs`, and
`test_renewals_go_on_after_a_full_disk`.
