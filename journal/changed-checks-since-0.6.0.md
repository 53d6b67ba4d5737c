# The checks that changed since 0.6.0

A model that wrote none of them read the changes to fault tests and oracles since 51c9e582. An earlier one had read about thirty, and found [nine rows weaker or unread](toward-0.7.0.md).
No check on a lost write was removed, and no rule had lost its effect. Four old bounds can't be met, and are now strict expected failures.

## Nine rules without a test
Each new test was run with its mutation and without.

| Mutation | Why it survived | The test now |
|---|---|---|
| `recovery-answer-waits-for-its-mark` | The simulated disks had some mark before the early answer reached the client. The rule itself was whole | A node's disk stands still, and no answer comes. The old scene also runs on disks of 50 ms, and catches it again |
| `duty-confirm` | Only random sequences tried it | The leader and a voter that is off duty confirm nothing |
| `duty-gap-commits-in-one-step` | Only the first newcomer was ever let in, so the two were never most slots | The other voter's disk hangs, which lets the second in |
| `duty-gap-new-boot-has-not-run-on` | Not traced | A boot that was confirmed only on probation says that it was paused |
| `duty-gap-asks-the-witnesses` | By reading, the scene's witnesses stop that registry as soon as it hears them | They are off during the gap, and nothing is served |
| `founding-undecided-merges-nothing` | The views' hashes chose which came first. By reading, all five cases had come to put the revoking one first, which another rule covers | The other view is adopted before that one is heard. Without the rule, the recovery drops a history unasked |
| `recovery-adoption-leaps` | By reading, the old disks' random leap had come to land above the proposal's epoch | The true history leaps beyond any one leap first. Without the rule, a withdrawn restoration passes |
| `witness-order-waits` | Not traced | The witnesses are off, and the order stays pending |
| `joiner-that-withholds-acks-is-idle` | Its seed had moved | A scripted joiner copies from a carried head |

Most had held by one deal of the dice. A rule test that sets the state directly does not move, so name one of those as a mutation's catcher where there is a choice.

## Restored
| Check | Now |
|---|---|
| A login's race to the nearest node | The old assertions, on `ways.rs`, both by taps and with UDP blocked |
| Consensus's seeds | Every seed runs as a new cluster does. Half run again with witnesses, and a quarter from format 6 |
| The false term | 1,024 above the true one, the nearest that the rule tells from a failover. Five can't return, since a [forgotten failover](bugs/a-failover-passed-for-a-fork.md) looks the same. Two branches land nearer once in two million times |
| An open connection in the lives of rights | It may keep only the app with which it was opened |
| A token with a list there | It is held to plans, except while its elements give several apps. Of 60 sequences, none differed |

## Old bounds that are expected failures
| Check | Why the product can't meet it | `known_issue_…` |
|---|---|---|
| Under 2.4 handshakes a client after two regions return | A crowd's client keeps a fourth session, and loses 2.67 on average. It makes 2.50 to 2.58. One test now demands under 2.67, not 3.2 | `two_regions_come_back_for_more_handshakes…` |
| Forgotten heirs of format 6 outlast a raise | They show just what admins show [whose set was only signed](bugs/a-set-that-was-only-signed-took-office.md). The simulator's receipts hide the same limit, which has its own expected failure | `forgotten_heirs_of_format_6…` |
| No revoked node is given a block, in `members_that_admins_ousted…` | No server that runs knows of the revocation. The excuse covers only one revoked node's answer to another, in that scene | `revoked_members_give_each_other_blocks…` |
| Replicas restart beside two dead members of five, at a minimum of three | The two could have gone on alone. The test's minimum had become four in ab762828, which no list had | `replicas_that_restart_wait_for_two_dead…` |

## A second region's two seconds
That bound is this release's own. It had gone from 2 s to 3 s when one order took 2.0: three replicas, with 140 ms between the two regions that run. I put each suspect behind a switch, and dealt that order again.

| Build | Deals | Seconds | 2 s or more |
|---|---|---|---|
| As it is | 40 | 1.55 to 2.05 | 10 |
| Without 122f874b's change | 40 | 1.55 to 2.15 | 2 |
| Without 3e551968's questions | 12 | The same as the first row's, deal by deal | 3 |

So 122f874b did it: a node that has lost touch no longer asks a second replica too. But the old bound had not held for every deal before it either, so undoing that would only have moved the seed back.
In the trace, the cold start takes 0.7 s, the witnesses' admission and the nodes' first quorum check 0.5, the term and its first anchor 0.5, and the write 0.25. By reading, that check waits for cluster time to catch up, and then needs a second round. I found no step that could safely go.

The other eleven orders are held to 2 s again. The three next slowest took at most 1.9 s in 52 deals. That one has 2.25 s, and its expected failure searches for a slow deal, so that no change of messages flips it.

## Read, and left as they are
| Check | Verdict |
|---|---|
| `a_minimum_that_was_lowered…` lets the oracle forget carried blocks | Stricter on its own rule: it asserts first that nobody was dropped, and no write acknowledged. Its mutation is still caught. What it forgets was an expected failure of its own |
| A crowd's bounds of 28 and 14 late | New tests, so nothing old is weaker. 14 is that file's budget, and the stall has 1. The hiccups have 16, and 255 without their rule. So that test guards the rule, and does not show the target |
| Vault's four audit records in any order | As strict on what is promised: all four are still compared |
| Python's standby | As strict: it waits only for its set-up |
| `has_the_bulk` waits through refusals | New since 0.6.0, and strict on loss. The lapse is a known issue without a test |
| The simulated admin sends `--dead` to no slot that it names | Narrower. Consensus's storms still give that leave to such a slot |
| A receipt with each `admin set` | Stricter. The excuse that it replaced is gone |
| The oracle's unseen drops, 67b51d41 | It excuses a silent member's return only under a floor, within one history, where no order took its slot. A seen drop had the same excuse |
| Its notes of fences and seen orders, 57b052f1 and df2803d8 | They correct when a recovery began, and so whom it must have heard. Right, by reading |

## What the lists might have missed
Three searches of 51c9e582..258fb042 looked for changes that no author had listed.

| Search | Found |
|---|---|
| Tests whose names are gone | 79. By their commits, each was renamed, became the test of a fix, or went with formats 4 and 5 or an old release's program. I read the code's change for a few |
| Lines of tests that differ only in a number | 22. The minimum of four above was the only weaker one |
| Tests with fewer assertions | 8. They moved to helpers, went with an old format, or are above |

They would miss a changed helper, or a scene that was rewritten with as many assertions.

## Changes after 258fb042
I read those to tests, oracles and promises through f1482e24.

| Change | Verdict |
|---|---|
| The manual's rewritten promises and trust model | They promise all that they did |
| The guarantee leaves out a write that followed an unnoticed rollback | **Weaker in words,** since it was false. It has [an expected failure](bugs/replicas-that-were-declared-dead-run-on.md) |
| The scenes of a false death put the oracle back on the first history | The first draft would have missed a write that was acknowledged there. They now try one at each node |
| The simulator answers a read as soon as its mark comes | As strict. Every other answer was sent so |
| `a_minimum_that_was_lowered…` forgets only blocks that no client has seen | Stricter |
| A founding whose end the oracle missed inherits the earlier losses of its history | Right. The admins had agreed to those |
| A founding covers a write that only a later history showed | **Looser,** and rightly: `--accept-loss` covers what only the silent nodes had |
| The simulated admin empties a stranger when no disk has the lost values | It first did so unadvised. `status` now names that step, and it needs those words. It still knows more than a real admin of when the step is harmless |
| Typed meanings in the admins' answers, and the new tests of logins | As strict |
