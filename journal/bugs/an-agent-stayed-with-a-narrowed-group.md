# An agent stayed with a group that had lost its right

**Found by** a model tester that played a platform team on 0.7.0.

**How it showed.** One of a person's two groups lost `write`. Their agent got 403 until its next login, while a new command with its profile wrote.

**Cause.** A certificate has the group that was widest at its login. The library logged in again only if a ping was refused too.

**Fix.** A client whose certificate shows that it had a list logs in again after any refusal, at most every 20 s. Doing that for every client would let a fleet that probes a forbidden name flood the registry.

**Cost.** Up to three logins a minute for a client with a list that keeps asking for what it may not have.

**Test.** `a_running_client_moves_to_the_group_that_still_gives_it_a_right`.
