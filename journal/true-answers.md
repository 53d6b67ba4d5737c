# Checking what clients are told

A model that wrote none of the clients' fixes wrote [the check](evidence/true-answers.md). Its rules come from the manual. It had read the known cases, and the clients' source in order to call them.
All runs used debug builds on a shared machine of 32 cores, whose load was between 15 and 120.

## On 0.5.0
Seed 1 ran 0.5.0's servers, command, agent, library and Python package through a raise from 0.4.0, `steady`, `cuts` and `slow`, with 16 writers. It exited with 1.

| Check | Broken | What happened |
|---|---|---|
| `outcomes` | 20 of 3,876 | Beside slow readers, a write of 100 secrets got 429, and had applied |
| `values` | 25 of 521 | Python took an answer that was cut among its headers for an empty secret |
| `errors` | 112 of 4,516 | At other bytes of that answer it raised `AttributeError` or `ValueError` |
| `together` | 205 of 6,994 | Just after the raise, a read had a write's key without its certificate |

Sixteen writers stopped no read, so there are now 40. With those, seed 2 ran `steady` and `narrow`:

| Check | Broken | What happened |
|---|---|---|
| `together` | 23 of 5,475 | A read showed a deleted secret beside later writes |
| `goes on` | 7 in `steady` | Reads of three pages failed, with no fault |
| `goes on` | 3 in `narrow` | A client failed all three tries at a page that plain HTTP had read |

## On the code after the fixes
Every check held on commit f6ce2d56.

| Seed | Scenes | Writes sent | Reads | Watched changes |
|---|---|---|---|---|
| 1 | A raise from 0.5.0, and all six, with 16 writers | 11,458 | 1,683 | 108,168 |
| 2 | All but `cuts`, with `--seconds 50` | 30,814 | 1,226 | 340,164 |
| 3 | A raise from 0.5.0, and `faults`, with `--seconds 240` | 48,470 | 1,996 | 294,312 |

On the narrow link the library's read of one page still timed out now and then, and a later try passed.

The short run passed six of six times with three copies at once on two cores, while the machine's load was about 100.

## A mistake in the check
At first its plain read was malformed. It took that refusal for a link too narrow to judge, and so `narrow` passed on 0.5.0. Now the plain read comes first, and must succeed.
