# Checking what clients are told

A model that wrote none of the clients' fixes wrote [the check](../docs/evidence/true-answers.md). Its rules come from the manual. It had read the known cases, and the clients' source in order to call them.
All runs used debug builds on a shared machine of 32 cores, whose load was between 15 and 120.

## On 0.5.0
Seed 1 ran 0.5.0's servers, command, agent, library and Python package through a raise from 0.4.0, `steady`, `cuts` and `slow`. It exited with 1.

| Check | Broken | What happened |
|---|---|---|
| `outcomes` | 20 of 3,876 | Beside slow readers, a write of 100 secrets got 429, and had applied |
| `values` | 25 of 521 | Python took an answer that was cut among its headers for an empty secret |
| `errors` | 112 of 4,516 | At other bytes of that answer it raised `AttributeError` or `ValueError` |
| `together` | 205 of 6,994 | Just after the raise, a read had a write's key without its certificate |

In a short run with `narrow`, each of the four clients failed three reads, as many as it has tries there. The check did not count that, since plain HTTP missed its own limit too.

## On the code after the fixes
Seed 1 ran commit f6ce2d56 through a raise from 0.5.0 and every scene, with 11,458 writes, 1,683 reads and 108,168 watched changes. Every check held.
On the narrow link the library's read still timed out in about a quarter of its tries, and a later try passed.
