# An error passed for the witnesses' word

**Found by** a model, as a tester, with a role that may not write and with an app over its rate.

**How it showed.** Two witnesses were down. `import` found its value in place, and exited with 0. A rollback then took that value unnoticed.

**Cause.** A command that finds nothing to write ends with a write that must fail, since that refusal waits for the witnesses. It listed the errors that don't wait, and took every other for consent. [An earlier fix](four-small-wrong-answers.md) added the two that were seen, and kept the default. It also asked a node whether there are witnesses, and took for "no" the word of one that was cut off, and the silence of one of 0.7.0.

**Fix.** Only the failed condition counts, since only a block can decide it. After any other refusal the command succeeds only if a node that serves says that there are no witnesses. `import`, `rollback` and `restore --app` share that code. `policy apply` and the agent already took nothing but the witnesses' word.

**Cost.** While its node still runs 0.7.0, a role that may not write needs `--dry-run` to compare, even without witnesses.

**Tests.** `a_client_that_may_not_write_cannot_vouch_for_an_import_to_the_witnesses`, and `only_a_serving_nodes_plain_word_shows_that_there_are_no_witnesses`.
