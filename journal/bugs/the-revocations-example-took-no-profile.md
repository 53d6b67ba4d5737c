# The example `revocations` took no profile

**Found by** a model that ran the manual's commands.

**How it showed.** It exited with 1 on the profile that `kedge init` writes.

**Cause.** It had its own copy of the admin key's type, in a form that `init` stopped writing at format 3. CI only compiled it.

**Fix.** It reads the servers' `OwnKey`, from the profile or its `key_file`. A test now runs its code against a new cluster.

**Test.** `the_example_that_measures_revocations_takes_a_new_admins_profile`.
