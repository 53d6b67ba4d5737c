# A writer's wrong clock decided a lifetime

**How we knew.** A model tester ran right servers with wrong clients. With a `Date` a day ahead, a put with `ttl=2` was acknowledged, and still served 12 s later: its end was a day away.
With a `Date` an hour behind, a put over an expired secret made the expired value readable again, to everyone, as `?version=previous`.

**Cause.** Two rules were older than [the veto](../a-clients-clock-vetoes.md), and each guessed that the servers were wrong. A lifetime counted from the later of the two clocks, however far apart they were.
And a put kept the history of a secret that had expired only by cluster time. The veto exempted that put, as depending on no lifetime. But which history it keeps does.

**Fix.** Both are vetoed. No lifetime, and no wait before a key's destruction, begins while the clocks are over a minute apart, in either direction.
No write goes to a secret whose end they dispute. The code that kept a disputed history is gone.

| Option | Why not |
|---|---|
| Count from cluster time | If that is behind and then catches up, the secret ends early |
| Let the put drop the history | If cluster time is ahead, the servers' clocks have erased a live value |

**Cost.** A client whose clock is over a minute fast can't set lifetimes, as a slow one already could not.

**Tests.** `a_fast_writer_lengthens_no_lifetime_by_over_a_minute`, `a_put_neither_erases_nor_shows_a_value_whose_end_its_writer_disputes`, `no_write_is_decided_by_a_lifetime_that_its_writers_clock_disputes`.
