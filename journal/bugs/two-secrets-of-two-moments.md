# Two secrets of one read came from two moments

**Found by** a model tester of the clients.

**How it showed.** With 17,000 expired names between a certificate and its key, a rendered folder, `exec` and `read` gave a key
that was newer than the certificate.

**Cause.** A page ended after 16,384 names that no read shows, since blocks wait for its lock. Clients join pages of different
moments.

**Fix.** Off the client threads, such a read now seeks its names in stretches, and notes which keys blocks change meanwhile, as a
backup's snapshot does. It then picks both sets under one lock. It passes up to two million hidden names.

**Not taken.** Reading the names again from the client. That misses a secret that was made meanwhile, and repeating until none is
never ends under a steady stream of sessions.

**Cost.** Blocks that are applied during such a read take longer. Not measured.

**Test.** `secrets_with_many_hidden_names_between_them_are_on_one_page` in `crates/store/tests/store/histories.rs`.
