# A damaged folder took the place of a state to be set aside (open)

**Symptom.** Seed 2659 of `--rollbacks` fails on bea8a032: "a recovery does not end", since "no member that answers has both the master secret and a whole state".
The hosts had left one node a sound disk, as they must. No answer was found wrong.

| Second | Event |
|---|---|
| 71.1 | Node 3 goes back to a sound snapshot, at block 7. Every other key node's disk is emptied or damaged |
| 71.4 | It sets its state aside as `recovery-82-8-33ec1674`, and then begins to copy block 193, of which no node has a whole state |
| 82.0 | Its disk is damaged, and then goes back to the same snapshot. That leaves `set-aside/` as it is |
| 118.7 | It checks its disk, which is whole. It logs that it keeps its data in that same folder, and then begins to copy again |
| 145.9 | `recover --accept-loss` tries the damaged states at block 193, as it does once by design. They make no whole one |
| 156.4 | A second one waits for a whole state, and goes on waiting |

Temporary logging showed the disks at the end. No data folder, and no folder set aside, opens whole. In `recovery-82-8-33ec1674` the secret does not open.
Its log file has the snapshot's name and length but other bytes, and gives no whole state beside a sound secret either.

**Cause.** It is the product's. A label names only the era and the state, so it can come twice. `Disk::link_aside` leaves alone any name that the folder already has, and reports success.
So the node took damaged files for its sound state, and began a copy over the last whole one.

That the damage at 82.0 reached the folder through its hard links is inferred. So is that a real disk behaves alike: `copy_into` returns early if the name exists, but this was not run there.

**What is lost.** In this run the sound log file was still in the data folder, byte for byte, followed by the start of the copy. No step in the manual gets its state back from there,
and a copy that went further might remove it. Whoever still has the snapshot can restore it again; that was not tried here.

**Not fixed.** It was found too late for a second reader. A node should use a new label if the folder has other files under the same names.

**Test.** The simulator's `known_issue_a_state_is_not_set_aside_over_a_damaged_folder_of_its_name` pins the seed, so a change to the protocol can move it. It then needs a script.
