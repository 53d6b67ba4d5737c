# Record what a release stores and sends

## The problem
Format 5 rewrites recovery, and the code for formats 1 to 3 is about to leave the servers. Both are safe only if a test
holds what the old releases really wrote. The fixtures did not:

- Each recorded cluster had a few secrets and one revoked client. None had a rotation, a named key, a changed set of admins, a recovery or a backup.
- The store's four fixtures had the same hashes. Their recorder asked for format 1's blocks, whichever release ran it.
- Nothing held 0.4.0's messages or registry commands, and nothing held any release's client frames.

## Options for the clusters
| Option | Verdict |
|---|---|
| Build the old release in each test run, and make the cluster then | Takes 70 s for each, needs git's history, and stops working once the old source no longer builds |
| An archive, with the expected values written in the test | The leaps after a recovery are random, and so are seeds. The test could only check shapes |
| An archive, with the old release's own answers beside it | Chosen. The recorder drives any release's executable, and keeps 57 questions with their answers |

The recorder sets a policy with every kind of entry, writes through the command and Vault's interface, and makes named keys in each state.
It rotates three times, around a `recover --accept-empty`, two `admin set`s and a `recover --accept-loss` that loses a write. It takes a
backup and an increment, and ends by killing the servers. The same questions go to the reopened cluster and to one restored from the backups.
A later release may add fields to an answer, and entries to the admins' lists.

## Messages and commands
They came from a scratch copy of 22fe5257 with two hooks, in `wire::encode_onto` and `State::apply`. Each value was also printed as RON, and its
*features* were the variants in it, and for each field whether it was empty. A command also had the view's changes and its result as features. The copy ran 240 ordinary
seeds, 240 of rollbacks, and 602 tests, some on real processes. A greedy cover of all features seen kept 455 messages and frames, and 215 commands.
They have every command but `Shelved`, and every order. Commands on states of over 16 KB were left out, and so were messages of over 20 KB.

The hooks are not in the tree, since they would put a file write into the product's encoder.

## Wrong guesses
- I expected a listing to come back the same. Its `version` is the log's position, which a restore raises. The record keeps only its secrets.
- I waited for `status` to advise `--accept-loss`. 0.3.0 says that only after a plain `recover` has refused.
- I expected the stores of 0.3.0 and 0.4.0 to be equal again, given the same blocks. They differ, so both are kept. 0.2.0's copy was 0.1.0's, and is gone.

## 0.5.0's own
The recorder used only what 0.4.0 could store, so its archive of 0.5.0 would have had few of format 5's layouts. It now also applies a policy file, keeps a deleted secret, writes several at once, and gives a request an id.
It makes keys of the new kinds, imports keys from files and from Vault, restores one, gives one a period, leases decrypts, and lets silent members be dropped. Through the agent it stores AWS's aliases, tags and stages.
For an imported history, the other app's agent stands in for Vault, so that recording needs no other program.

It also serves two histories and keeps one with `recover --keep`, so a node has a state set aside. An issuer's node joins and is dropped. The backups are restored as a drill, which runs, and is archived beside the cluster.

0.5.0's messages and commands came from the same two hooks, with a serializer that lists a value's features in place of RON. The hooked build ran 120 ordinary seeds, 60 of rollbacks, the recorder, and about 870 tests.
The cover kept 850 messages and frames, and 279 commands at format 5. They have every order, and every command but `Shelved`.
No run sent the peers' `Room`, the replicas' `Form` and `Volume`, the admins' `ActionsThrough`, `Insist`, `Receipt` and `MayCertify`, or the frames `Lease` and `Starved`. Some rare refusals and changes are missing too, and 34 fields appear only at their defaults.
