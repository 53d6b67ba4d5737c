# Mutations, and their last full run

Moved here whole from the manual, as it stood shortly before 0.7.0. [The manual's page](../../docs/evidence/testing.md) is the one that is kept up to date.

A test that never fails proves nothing. So each rule marked † in the source, and each check of a peer, has a *mutation*
that removes it, and a test that must then fail.

```sh
testing/mutations/run.py run --jobs 16          # all of them; reckoned at 15 minutes on 32 cores
testing/mutations/run.py run --one-in 20        # this commit's twentieth, which ./test runs
testing/mutations/run.py run node-ack           # those whose names start so
testing/mutations/run.py search node-ack --in kedge-sim    # which of a package's tests notice them
```

`run` copies the source to `target/mutations`, compiles every mutation into that copy behind its own switch, and builds
once. Each named test must pass with no switch on, and fail with its mutation's. Kedge itself has no such switches.

The commit's hash chooses the twentieth, so the same commit repeats a run. A mutation that has stopped testing thus fails `./test` at some later commit:
mend it, and don't commit again until it passes. The last full run, of commit 9cbfb677, caught 900 of 907. The rest have since got a test, or lost their rule.
Run them all before a release, since a new rule can [mask an older one's mutation](../bugs/later-rules-masked-mutations.md).

## Adding or changing a rule

`./test` runs `testing/mutations/run.py check`, which builds nothing. It fails if a † has no mutation, if a mutation's old text
or its test is gone. `run.py compile` checks that the mutated copy compiles, and runs nothing. The files in [testing/mutations](../../testing/mutations) list each rule and its test.

```toml
[node-sender-in-view]
rule = "Only a process in the view is heard"
file = "crates/node/src/node/from_peers.rs"
mark = "Only a process in the view is heard"  # words from the † comment's line, if there is one
old = "if «is_known» &&"                      # an expression; «» picks it out of a longer, unique text
new = "true"                                  # an expression of the same type
caught_by = "kedge-node::rules acks::only_a_process_in_the_view_and_its_era_is_heard"
```

Without a test, give `survives` and the reason in place of `caught_by`.

## Limits

- A catch shows that a test holds the rule in place, not that a promise breaks without it: most of these tests script
  one process. The [models](models.md) and the [simulator](simulator.md) speak for the whole.
- The list is chosen by reading the code, and has one way, or a few, to remove each rule. The servers' wiring of links
  to the protocol, by role, has no mutations.
