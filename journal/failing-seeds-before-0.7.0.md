# The failing seeds before 0.7.0

Each seed replays only at its commit, with `kedge-sim FLAGS replay SEED`. Its page names the scene that keeps it.

| Seed | Flags | Commit | Cause | Fate |
|---|---|---|---|---|
| 7300001 | `--rollbacks` | 807881d0 | [A recovery from damaged disks showed no loss, and `status` advised the whole ones away](bugs/status-advised-away-the-last-whole-disks.md) | Both mended in the product |
| 8101378 | `--rollbacks` | 258fb042 | [The simulated admin stopped the last node with data](bugs/two-rivalries-that-the-simulated-admin-could-not-end.md#it-stopped-every-node-in-turn) | That admin is mended |
| 8101380, 9001546 | `--rollbacks` | 258fb042 | [A fast clock kept a rival from becoming a stranger, and the admin skipped the manual's last step](bugs/two-rivalries-that-the-simulated-admin-could-not-end.md#it-brought-the-loser-back-each-time) | That admin is mended. The stop is a documented limit |
| 9100078 | `--rollbacks --witnesses` | 258fb042 | [The oracle forgot a loss that the admins had agreed to](bugs/the-oracle-forgot-an-earlier-loss.md) | The oracle is mended |
| 9200710 | `--lasting` | 258fb042 | [A leader that hears three of five clocks, one of them stopped, doubts the time](bugs/a-half-cut-leader-doubts-the-time.md) | A known issue |
| 9600106, 9600629 | `--rollbacks --witnesses` | A draft of the note's restarts, on ae7803e8 | [The simulated admin never named a node twice](bugs/the-simulated-admin-never-named-a-node-twice.md) | That admin is mended |
| 11000564 | `--rollbacks` | e3359cac | [The oracle dated a given-up write by a read in another history](bugs/the-oracle-forgot-an-earlier-loss.md#a-write-that-became-a-fact-after-its-loss) | The oracle is mended |
| 9600630 | `--rollbacks --witnesses` | The same draft | [Five orders, three of which waited 15 s, took just over the 90 s allowed](bugs/each-order-waits-again.md) | A known issue |

## Out of how many
These fresh seeds ran on five builds from 258fb042 to 58485ad0, and none on the release's own commit. 7300001, 8101378 and 8101380 are from earlier runs.

| Kind | Seeds | Failed | The product's fault |
|---|---|---|---|
| Ordinary | 4,500 | 0 | |
| Disasters | 6,000 | 2 | None |
| Disasters with witnesses | 2,800 | 4 | One slow recovery |
| Lasting faults | 3,500 | 1 | One outage of undated writes |

Both failures that looked like older answers were the oracle's. The one real loss, 7300001, had shown only as "a recovery does not end".
