# Leads on outages: what became of each

Models that tested 0.5.0 left leads on membership, disks and hangs. "By reading" means that nothing was run.

## Shown, and fixed
[One app's lost record](bugs/one-apps-lost-record-stopped-the-others.md), [scattered deletes and expiries on a filled disk](bugs/the-ballast-only-ever-shrank.md), [a copy that new blocks filled](bugs/new-blocks-filled-a-copys-disk.md), [a hung compaction](bugs/a-hung-compaction-went-unnoticed.md), [an index larger than the room](bugs/a-checkpoint-that-could-not-fit.md), [keys on full disks](bugs/refused-keyed-writes-filled-the-disks.md), [an empty block](bugs/an-empty-block-stopped-the-survivors.md), [a survivor that asks the dead](bugs/a-survivor-asked-the-dead-first.md), [a backup among joiners](bugs/joiners-used-up-a-backups-tries.md), and [the step on probation](bugs/cold-survivors-were-said-to-lack-the-data.md).

## Ruled out, by reading
| Lead | Why |
|---|---|
| With two of three regions gone for good, new nodes there never become members | True, and meant: a joiner's ack is no second region's copy of the state. `node remove` of the dead ends it. `cuts.md` said "a node" for "a member" |
| A node that was dropped just before a wave returns only as a joiner | One member of three runs, and that is no majority |
| An idle joiner needs no bad disk to stop a drop | [The fix](bugs/an-idle-joiner-stopped-the-drop.md) goes by whether it stores blocks, and not by why |
| With `--keep-deleted`, a delete frees no disk | It must not. A shorter setting applies to what is kept, and `storage.md` now says so |
| Survivors stay down if they have missed only an expiry. A tester showed this | They can't tell it from a client's write, since they have only the digest after it |

## Open
**No recovery goes back to a state that was set aside.** Two hurried prototypes had a node move its half-made copy aside, and link `set-aside/copy-…` back, once peers had lacked the data for 3 s.
Doing so only while a recovery fenced it left the known issue's test as it was. Doing so at any time was worse: the node stayed at "checking its disk", and the manual's steps were no longer advised. Neither failure was traced, so they do not show that the idea is wrong.
A third closed the store while a recovery fenced it, set the half-made copy aside, and copied the old files back. With it the known issue's recovery ended with no folder put back, and the 112 other tests of rollbacks, disk faults and regressions passed.
So the idea works, and was left out unfinished. It went back 29 times in those tests, without asking whether a peer was whole or the admins agreed. It knew the files' names only until a restart, did not allow for a crash half way, and had no seeds.
A sound fix would report that state as a candidate, and go back only once the admins have accepted the loss.

**One filled disk beside sound ones.** A model, as a tester of [the larger ballast](bugs/the-ballast-only-ever-shrank.md), got one node stuck in two ways. The causes are by reading.
- The others still admit puts. Scattered deletes and puts used up its ballast in 15 s. No segment is emptied until an eighth is garbage, which for a store above about 200 MiB is more than the ballast.
- It had to copy, with no load. Copied values draw on the spare with no floor for a checkpoint and a segment, and no old segment was empty yet.

The store's `known_issue_one_filled_disk_uses_up_its_ballast_in_a_copy` shows the second. Four loads of scattered deletes and puts did not show the first in a store of 3 MB, and why not was not traced.
Emptying a segment once a 64th is garbage was tried. The copy still never ended, and a load that had lasted 600 blocks used up the ballast in 100.

**A stranger that has lost `view`, `keys` and its mark.** Two rules were tried in `View::relate`. Comparing epochs within one era left the known issue as it was.
Taking a node of the founding's own era for a stranger ended it. But in the mirrored accident, where that node is of the later founding, the cluster then served without a write that the node remembered, which breaks P2. The present rule passes that script.

**Dropped members beside failed disks.** `known_issue_dropped_members_cannot_return_beside_failed_disks` shows it, and the test after it that removing the failed ones ends it. No fix was tried.

**Untraced.** One hang in a run of batches, one `recover` that gave no answer, a pause of 55 s, and replicas out of reach in two runs. None was seen again, and none was looked for here.

## Three cases that could not finish their set-up
- `cold-start-never-ends` needs 6,300 writes in a row within 240 s, through relays in its own Python process, in four parts at once. It stopped there on 0.5.0's executable too. One cluster alone made 50 to 90 writes a second on either. Its two parts that have the trigger pass when each runs alone.
- `ready-joiners-end-two-regions` waits 150 s for a second joiner, whose copy takes longer. That one must wait: were it ready, the two stops would leave members in one region. `of_two_joiners_for_two_lone_members_only_the_first_is_ready_early` has its layout.
- `expired-secrets-hold-the-disks` waits for a refusal that no longer comes, since its secrets of one second are erased as room gets short. `a_write_that_short_disks_refused_passes_once_other_secrets_have_expired` asks what it asks.
