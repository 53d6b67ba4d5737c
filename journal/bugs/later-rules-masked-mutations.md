# Eleven mutations had stopped testing their rules

**Found by** the first run of all mutations since 0.4.0, at 97bbead8. Of 648, nine survived, and the tests of two failed with no mutation. None was a fault of the product.

| Mutation | Why it survived | Now |
|---|---|---|
| `consensus-learner-catches-up` | A later rule wants a learner to have stored the last change of voters, and the test's had stored nothing | A new test, whose learner stores that change and then falls 2,000 entries behind |
| `registry-promotion-acks` | From format 5, the test's block was too old to promote anyone | Its block is new enough |
| `front-watch-authorizes` | The check of lifetimes, which follows, judges the client too | The mutation skips both |
| `restore-own-numbers`, `named-version-leaps` | A restored cluster starts cold, so its numbers leap by chance anyway | A new test without that leap |
| `recovery-keys-without-a-slot` | The simulated admin got the writes back with a second recovery | The test allows one |
| `recovery-own-branchs-end` | Probably the branch's name, which a mark now has, gives the same answer there | Another test, which does catch it, is named |
| `recovery-takes-noted-keys` | Probably that node now saves its view without a new anchor | The same |
| `unfinished-raise-admits-no-node` | Its test had moved to another module, so nothing ran | `check` looks at the module too, and `run` requires each test to be seen to pass |

The two that failed build an earlier release with `git archive`, which the mutated copy could not do. They now get the repository's `GIT_DIR`.

**A wrong first test.** The learner's test first asked the learner for its role. It says "learner" until it has stored its promotion, so the mutation survived that too. The test now asks whether the group can still commit.

**The lesson.** A rule that overlaps an older one can take the older one's test away, and neither `check` nor the new rule's own mutation shows it. Only a run of all does.

## Thirteen more

A later run of all left these. None was a fault of the product. The reasons come from reading the code.

| Mutation | Why it survived | Now |
|---|---|---|
| `rollback-minds-a-gap` | Its test had moved into a module `tests`. `check` does not notice a module that a path leaves out | The path is right |
| `import-same-material` | A later rule refused the import's next version | The test also imports without that version |
| `escrow-withdrawn` | The replica that takes the order refuses it too | A new test, whose withdrawal is still on its way to the log |
| `login-registry-needs-leave` | From format 6, `ca renewals off` also changes the renewals' mark | A new test without a mark |
| `twins-outlast-their-keys` | `ca add-issuer` presumes that listings with one `iss` are twins | A new test with `--separate`, whose keeper publishes the common key |
| `loans-ready-joiners-are-few` | Probably the rule of two regions stops the roll first | A new test in one region |
| `an-export-names-silent-nodes` | The test looked only at exit codes | It reads the lines too |
| `hearing-passed-appeal-lapses` | Probably the test's node no longer appeals | A new test, which sees the appeal heard first |
| `founding-note-dates-its-own-era` | Not found | A test of the rule alone |
| `roll-holds-back-the-term` | Probably the wait for stored writes holds the term back too | Another test, which does catch it, is named |
| `no-drop-on-probation`, `recovery-tries-later-keys`, `lost-app-spared` | Not found | The same |

## Seven more

The run of all 907 at 9cbfb677 left these. None was a fault of the product.

| Mutation | Why it survived | Now |
|---|---|---|
| `roll-holds-back-the-term` | The wait for stored writes lets nobody lead until the roll call has ended, nor afterwards while a member that it awaits again is unheard | The rule is deleted |
| `roll-paused-process-has-not-run-on`, `roll-forgetful-recovery-needs-all` | Their tests had three others out of nine, and a later rule waits whenever the others are most of the minimum | New tests, in which the admins give up two of three. No count shows that, so only these rules keep the third's write |
| `recovery-leave-lapses` | It only changed a first value. That lapses after 2 s, and a later rule takes no step without a fresh repeat | It now lets the stored order stand for a repeat, and the old test catches that |
| `a-rehearsal-is-of-the-present-view` | Its test needed two orders in the log at once. The leader no longer proposes one without a current plan, which probably ended that | A test of the log alone |
| `withdrawal-ends-every-copy` | The log has the same rule from format 6, and no order reaches an older one. I guessed that an empty registry has the format that its cluster was made with, but that test let the mutation survive too | The replica's check is deleted. A migration still needs the rule, and its test catches that |
| `batch-whole-in-the-last-page` | Its test needed a batch to land between two steps of a read | A scripted node, whose history hears of the batch when the read first touches the disk |
