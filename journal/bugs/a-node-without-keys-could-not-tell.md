# A node without its disk's keys could not tell how far its log went

**Found by** models, as testers, on real processes. One form was a known issue.

**How it showed.** All else went back, and older values were served beside a running node that had the write. In one case it had lost `view` and `keys`, and `status` said "safe". In the other it was turned away, and its view was part of the served history.

**Cause.** Only the log knew of the write, and the log opens only with keys from the registry that it would accuse.

**Fix.** A file `mark-…` has the header of the last applied block that changed a version or an epoch, under the platform's key alone. It counts as the log's end does: in each check, and in a recovery, which can then show the loss.
The job that syncs the log writes it, so it is there before any client hears of the block.

| Other option | Why not |
|---|---|
| Replace a sealed file, as for `view` | Two syncs and a rename for each write, or a lag that a killed process loses. Its drafts would also vanish under whoever copies the folder |
| Sync it with each mark | It doubles the syncs of every node |
| Put the mark in the log's segments | It needs no further sync, and no file that can be lost alone. But 0.5.0 would take it for damage, so it needs a new format. It is the way to end what stays |
| Give keys to a node that is turned away | It is unregistered, and a registry that has forgotten the keys has none to give |

With one name for all, a node overwrote that file in another cluster's folder, in 134 of 2,000 seeds. The name now comes from the key.

My first version also looked for a missing file again in a job of its own. That dealt the simulator's seeds anew, and one of 24 reads in `a_region_reads_about_a_second_after_a_cut…` came after 1.41 s, where 1.25 s are allowed.
It now looks again only after an error, or when the view turns up late, and that test passes. But it is close to its limit for other reasons, which I did not trace.

**What stays.** A power cut can take the file's last second, and a disk that 0.5.0 last wrote has none. A recovery still can't open a log whose keys nothing leads to: it shows the loss.

**Cost.** One small write with each sync that follows a write, and at most one more sync a second, which that write waits for. Not measured. Older releases ignore the file. A revoked platform can read that one header.

**Tests.** `a_node_without_view_and_keys_stops_the_cluster_and_its_loss_is_shown` and `a_node_that_is_turned_away_tells_how_far_its_log_went` in the simulator's scripts, and those in `mark_note.rs`.
Three older tests took "the registry is behind what this node has seen" as the sign of an objection. A node now often objects before it has its slot again, so they ask the registry for its objectors.
