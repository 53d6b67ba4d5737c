# One admin could end all revocation of clients

**Found by.** A model tester of who gets in and who is kept out.

**How it showed.** He revoked 2,000,000 made-up names. The log had only their hashes, so nobody could restore them, and every later revocation was
refused. By reading, the same held for the 4,096 revoked nodes, issuers and releases, and for tables of made-up apps.

**Cause.** The lists had a bound, and no admin's part of it had one.

**Fix.** The registry counts what each admin has added. One may add only as many as that leaves free, so a list is never full, however many hostile
admins come and go. Each also has a small reserve beyond the bound, for a list that was filled before the raise. A list of hashes may name only apps
that exist.

The threshold undoes a list whose names it lacks by its time, with `app restore --between`. An entry has no room for its signer.

**Cost.** Format 4. With a threshold above one, a single admin can revoke a million clients, not two.

**Test.** `trust::one_admin_cannot_fill_the_table_of_revoked_clients` and `trust::one_admin_cannot_fill_the_list_of_revoked_nodes`.
