# After many changes of admins, whoever had been away was locked out for good

**Found by.** A model tester of the operator's tools.

**How it showed.** After 18 `admin set`s at 5 of 9, and new replicas, every delegate's profile got exit 5. So did an admin, and a key node, that had been away.

**Cause.** A replica shows its papers in a handshake, which has room for 12 KiB of changes of admins. The rest were left to the other end's memory,
which only a replica that it had already checked could fill. [Delegates](delegate-never-learns.md) never learnt any.

**Fix.** Those changes prove themselves from the trust root, so any replica now gives them to anyone. A command or a server that meets papers which it
can't complete fetches them, and tries again. What it fetches only completes papers, and never says who the present admins are. The same mistake was in
the authority, whose 64 KiB would have attested no new server after about 40 such changes. It now takes 512 KiB.

**Tried and dropped.** On paper: showing more in the handshake, which TLS caps at 64 KiB.

**Cost.** One more link, only in that case. It needs no new format, but a replica of this release.

**Test.** `an_admin_and_a_node_that_were_away_for_more_admins_than_a_handshake_holds_come_back`.
