# A recovery proves that it keeps every whole state, or the admins name one

## The problem
About one disaster seed in 2,000 failed in a recovery. A model traced six. In each, `recover` had a rule of its own for which state counts, and went on unasked, or asked and then ignored the answer.

| Seed | What went wrong |
|---|---|
| 612997 | [A whole node's writes were dropped unasked](bugs/an-accepted-loss-dropped-a-whole-nodes-writes.md) |
| 623329, 620967, 612168 | [The node that `--keep` named was refused, queued, or no member](bugs/a-kept-node-was-not-taken.md) |
| 603580 | [A given-up objection asked for a loss](bugs/a-strangers-objection-outlived-its-disk.md) |
| 711641 | [A held order replaced a later one](bugs/a-held-order-went-by-another-logs-count.md) |

## The rule
Once anything is lost, the chosen chain must provably have each whole state that answers, of whatever era. Otherwise the recovery waits for `--keep`. That choice is final, and the named node gets whatever it needs to go on: its view, a slot, and if no member answers, membership.

## Options
| Option | Verdict |
|---|---|
| One lossless path, and otherwise a new cluster from a named node | It would delete about 2,650 lines and add about 1,000, by a model's estimate. It closes no lost write, since those happen in cold starts, and each accepted loss would mean moving every client |
| Always ask for `--keep` | In 2,000 disasters, 3,408 of 5,225 recoveries accepted a loss, and 78 needed a name. The admins would pick by hand, with less to go by than the registry has |
| **Prove or ask** | Chosen. It adds one condition and deletes another |

Seeds are dealt anew by each change of the protocol: three of these passed in 0.6.0 by chance alone. So each is now a script, with a mutation in `keeping.toml`.
