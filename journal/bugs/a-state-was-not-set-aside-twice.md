# A damaged folder took the place of a state to be set aside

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

| Option | Verdict |
|---|---|
| Replace the folder's files | The earlier ones may be the sound ones |
| Never link into a folder that is there | I wrote this first, since it is the simplest rule. A second reader showed that without hard links each restart or retry would add a copy until the disk was full, and that a crash would leave a folder incomplete for good |
| **Take a new folder only if a store file differs** | Chosen. Its label ends in `+2`, and it is removed with the first. Repeating it changes nothing |

A file that is linked already is not read. Without hard links, each repeat reads both copies. If one can't be read, the node does not go on to replace its state.
The small sealed files are not compared, since they rightly change. So a folder in which only `secret` is damaged is still used, and needs that file from the data folder.

**Test.** `a_state_is_set_aside_beside_a_damaged_folder_of_its_name` runs the seed, which a change to the protocol can move. So the store also has `a_damaged_folder_of_the_same_label…`.
