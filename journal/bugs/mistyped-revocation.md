# A mistyped revocation said "Done"

**Found by.** A model tester of the project's admitted limits.

**How it showed.** `app revoke pay --instance apl` exited with 0. Its warning went by what the admin's own folder had issued. In a cluster that follows
the install guide a job issues, so the warning came for every right name too.

**Cause.** Nothing asked the admin log, which there has every certificate.

**Fix.** The name is revoked first, whatever it is. Then, if the registry holds the key of each of the cluster's own CAs and has never been recovered, the
command looks in the log, and exits with 3 for a name that it has never certified.

Where `client-ca.key` or a user's own CA certifies, no record is complete, and a name that is unknown here may be a thief's. That stays a warning.

**Tried and dropped.** On paper: refusing a name that is close to a known one. `api-2` is close to `api-1`, and a revocation must never be refused on a guess.

**Cost.** Such a command reads the whole admin log, after its order has passed. Not measured.

**Test.** `a_mistyped_revocation_fails_where_the_registry_has_every_name`.

**Later.** With a key file too, the command exits with 3 if the name is unknown to the folder and one keystroke from a name that it has issued. The name is still revoked first, so nothing is refused on a guess.
Names that differ only in their numbers don't count. Lists are checked too. Failing for every unknown name would break each script that revokes what another folder has issued.
The test is `a_revocation_fails_if_it_misses_an_issued_name_by_a_keystroke`.

At a terminal, any name that the folder has not issued now gives exit 3. For scripts no rule is left to try: a copy of the key file certifies on no record, so a typing error and a thief's name look the same.

**In 0.7.0.** They do look the same, but the two mistakes cost differently. A right name that exits with 3 stops a script once, with its client already revoked. A wrong name that exits with 0 leaves a thief in, unnoticed. So scripts now get exit 3 too, and the guess at whether a terminal is there is gone.
`--issued-elsewhere` waives it. So does `KEDGE_ISSUED_ELSEWHERE=1`, which the command of 0.6.0 ignores, where it would refuse the option. One script thus works with both releases.
The cost is an upgrade step for each script that revokes what another folder has issued. The test is `a_mistyped_revocation_fails_in_a_script_too`.
