# Freezing 0.7.0

**These recordings were of a later build than the release, and [are replaced](bugs/format-7-changed-after-its-release.md).**

## The problem
[The recorder](freezing-0.6.0.md) knew ten types of message, and a cluster with the features of format 5. Format 7 added a fourth kind of server, tokens, and files for other nodes' trails.
A later release could have broken any of those, and passed every test. Nor could the script say which types it had left out.

## What holds what
| New in format 7 | Held by |
|---|---|
| Witnesses' folders, slots' duty, the mark's proof | The cluster's archive. One test starts it without the replica that was off duty |
| Mappings with `choice` and `{role}`, a separate issuer, a limited duty, leases off, Vault's port and its mounts, tenures, a handed trail | The archive's questions |
| Admins' receipts, deposited audit keys, an ended token | Files in the archive that its servers and commands open. No question depends on what they say |
| Logins, tokens, the beacon, errands, the witnesses' messages, logbooks | 16 more types in the list of messages |
| Openings and sessions in datagrams, which are no postcard | Literal bytes in the core's tests. Python's `cryptography` sealed the sessions' |
| The store | Nothing is new. Its files equal those of 0.6.0 |

The hook now notes every type that is encoded, and the script names those that it does not list.

## Witnesses in an archive
An archive is opened on fresh ports, by rewriting its TOML files. But the registry's own state has the witnesses' addresses, and a restart waits for them.

| Option | Verdict |
|---|---|
| `kedge dev --witnesses 3` | Their old ports may be another test's |
| `witness set` after opening | It would replace the list that is to be tested |
| Witnesses on loopback addresses of their own | Chosen. Tests that open the archive take turns, by a lock in the temporary folder |

## Controls
- With the slot that was off duty in the place of one on duty, the cluster did not serve in 120 s. Nor did it without its witnesses.
- That second control at first *passed*. It took no lock, and found the witnesses of the test beside it.
- With every clock 400 days ahead, one answer of a trial archive differed: the count of ended tokens, which falls to 0 within an hour. It is no longer recorded.

## What was run
The script's trial ran the unit and rule tests of seven crates, 1,185 in all. The same hooked build then ran 167 tests on real processes, 7 of Python's and 11 of the simulator's scenes.
The cover kept 398 commands and 876 messages. The archives were recorded beside that, by the script's first command. So the script has again not run as a whole, nor over all tests.

`Links` and `Reach` each gained a field after that. I expected no recorded line to change, but replicas' gossip carries `Links`, and the test of messages failed. Its two such lines got the field's empty byte.
Three more lines are recorded messages with one field set and encoded again: those two, and `Fenced::highest_stored`, which no test sent.

| Comparisons with format 7, in the registry and the core | |
|---|--:|
| Decide a recorded command | 11 |
| Are outside the log's commands | 15 |
| Refuse an order only at a limit of the policy, whose state is too large to keep | 2 |

## Not held
- A proposal's file for a node with a port for Vault. No archive has a proposal's file.
- The envelope around a witness's request, and the replicas' tidings to it. Those types are private to the server, so only the upgrade tests will meet them.
