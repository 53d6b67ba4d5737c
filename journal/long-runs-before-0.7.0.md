# Long runs before 0.7.0

The goal was 20,000 disasters with no older answer, half of them without the standing excuse, and 20,000 ordinary seeds. It was missed: the machine was shared, and the last change to cold starts came late.
No run gave an older answer. Only the last two rows have that change, and none has the commits after it.

| Build | Kind | Seeds | Without the excuse | Failed |
|---|---|---|---:|---|
| 7d1c3c9f, with the earlier oracle | Disasters | 1000000..1002000 | About 667 | None |
| The same, with [the guarantee](the-guarantee.md)'s rules and oracle | Disasters | 1010000..1013000 | 2,000 | 1010008, 1012678 |
| 35031146, with those | Disasters | 1020000..1024000 | 2,666 | 1020465, 1021705 |
| The same | Ordinary | 2000000..2001000 | | None |
| a3a0cd35, with the mends of 1020465 and 1021705 | Disasters | 1100000..1103000 | 2,000 | None |
| The same | Ordinary | 2100000..2110000 | | 2101232 |

Each change to the protocol deals the seeds anew, so no seed was replayed with its mend. Two have scripts that fail without it.

| Seed | Whose fault | What happened | Since |
|---|---|---|---|
| 1012678 | The simulated admin's | It waits 6 s before it gives a member up. That time ran on from while the member was off, and ended 0.6 s after its start | A start begins the wait anew. `an_awaited_member_that_starts_at_the_last_moment…` |
| 1010008 | The same | Of rival sides it kept a joiner that had never saved a view, and stopped all others | It keeps only a node that has saved one. No script |
| 1020465 | The oracle's | A leader began to drop a dead member and was lost, so the oracle never saw the mark. The member's return passed for a node that former admins had added | It compares the last two views that it saw. My first mend also let in members that had left, or vanished in a recovery, as a reviewing model found. No script |
| 1021705 | The product's | [`status` never advised a recovery](bugs/a-lone-given-up-disk-said-it-was-not-registered.md) | Fixed, with a script |
| 2101232 | The product's | After a power cut, the holder of ten stored blocks was cut off from its peers. Another node had them within 4 s, but each term was then ended as slow after 6 s, with no part anchored, for 40 s | a0477aa1 mends a fault with that symptom on narrow links. This seed was not replayed on it |
| 177, on an unfinished build | The simulated admin's, by its trace | `--keep` named a history with other admins. `status` named their keys, but the same admins signed again, and ran out of time | Not mended. The seed passes on a3a0cd35, where it is dealt anew |
