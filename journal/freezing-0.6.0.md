# Freezing 0.6.0, with a recorder that stays

## The problem
Work on format 7 began while nothing pinned format 6. The recorded commands and messages stopped at 0.5.0, and the store's files for 0.6.0 were 0.5.0's, byte for byte:
its recorder asked for the same blocks, and never for a locator. Three prototype fixes had already changed what commands do at format 6, and no test noticed.
[The earlier recorder](record-what-a-release-stores.md) was thrown away twice, so it had to be written a third time.

## Options
| Option | Verdict |
|---|---|
| Hooks in the product, behind a feature | No: a file write in the encoder, one flag away from a release |
| A patch file | No: its context goes stale with each edit nearby |
| Values made up from the types | Would reach every variant, but no command's rules, and much of it would fail to decode |
| A script that puts hooks into a scratch copy, each after one named line | Chosen: `testing/record`. It stops if a line has gone |

## Rules, and not only fields
A cover of fields and variants says little about a rule. So the script also replaces each comparison with the newest format by a switch.
Each command is replayed once for each switch that it reached, with that one off. If the state then differs, that rule *decides* the command, and the cover must keep such a command.

The hooked copy of 51c9e582 ran the rule tests of the registry, the node and the front, about 25 files of tests on real processes, the cluster's recorder, 60 ordinary seeds and 30 of rollbacks, and the prototypes' new rule tests.
That gave 5,624 different commands. The cover kept 357 of them, and 832 messages. They have all 24 variants and all 42 named fields that are new in format 6, but for those that only a store's files have.

| Comparisons with format 6, in the registry and the core | |
|---|--:|
| Decide a recorded command | 25 |
| Are outside the log's commands: the desk, the leader, the clients | 10 |
| Could decide an objection, but none that a test makes (`View::has_dropped`) | 1 |

With the prototypes switched on at format 6, 87 of the 5,624 differed: `ca add`, a keeper's publication, a removed delegate and a restored serial number. The record has 14 of them, of each kind.
The prototype for held recoveries changes no command: only the desk and the leader use that rule below format 5.

The store's files now have blocks with pasts, records with reserved bytes, and locators. A second store has written off an app.

The two clusters' archives were recorded at 0c576375. Only one rule of the node changed after that, and no layout. Recorded again at 51c9e582, they had the same kinds of files, and answers of the same shape. So they stay.
Their recorder does little that is new in format 6, so those layouts are held by the lists and the stores.

## Wrong guesses
- I expected the rule tests to reach most rules. Ten of the 25 decided nothing, most because a replica refuses such an order or publication before the log sees it. Two more hooks record what is offered. Seven rare cases still needed tests in the scratch copy.
- The first hook listed the features of every message, and the registry's rule tests took 342 s on six threads. Now it looks only at the first few values that begin alike and have the same length.
- States of over 20 KB were left out, which hid the rule for full lists. They are now kept where nothing smaller reaches a rule.

## Not done
The script's `main` has not run as a whole: its hooks and its cover were called on 51c9e582, and the tests started one by one.
