# What a tester found in the witnesses

A model that wrote none of the code ran real processes: 48 rollbacks and 16 power cuts under load, and five power cuts of 60 nodes with 20 or 40 left off, after which writes resumed in 1.3 to 4.3 s with no admin.
17,257 writes and 36,610 reads gave no wrong answer. It tried no clones, no lying witnesses and no cuts of the network. It found five things beside that.

## A repeat that found nothing to do said "done"
With two witnesses down, `import`, `rollback` and `policy apply` ended with an unknown outcome. Their repeats compared, found the change in place, and exited with 0. A rollback of every disk then undid it unnoticed.

| Option | Verdict |
|---|---|
| A read waits for the witnesses, as it does for [its mark](../reads-wait-for-marks.md) | It would also cover users' own programs. But under load some write is always unwitnessed when two die. Then every page and watch would fail until they return, and every read at a node that restarts. Reads are promised to go on |
| A node's status says how far they have come | A new field in two protocols, for three commands |
| **Such a command ends with a write that must fail its condition** | Chosen. A refusal is answered only once its block's version is witnessed. It leaves one refused write in the audit trail, also without witnesses |

For orders, the status says whether the witnesses lack one, and `policy apply` and a repeated `admin set` wait for that.

## A wrong address was taken
`witness set` tried each witness by its id, and the link at the old address answered. The next restart found none. Now a witness that still answers can't be given another address, and one that is silent is dialled only at the new one.
That was half of it: a second tester showed that a link, or a dial, kept its first address. So after `witness remove` any address passed, and after one mistyped port the right one failed. A witness's links now end when it is sought elsewhere.
Trying both addresses at once would take links that go by address, for a rare step.

## The loss was understated, or overstated
Disks from before `witness remove` showed the last write that the removed witnesses knew as the last of all. The text now says what that version is.

If the disks are from before a restart, the note's block is on a branch that they don't know, so the loss is shown as everything after version 0. The disks' own version would be right unless they hold an unacknowledged write of another branch, whose version may be the higher. So it stays overstated, as a known issue, until a note carries its branch's ancestry.

## A named key's version was used before it was witnessed
Another model found this through the agent. With two witnesses down, a key's creation or rotation ended with 504, and the next encrypt answered 200 under the new version. A rollback of every disk then went unnoticed, and that ciphertext never opened.
Uses of keys are reads, and so had the exception above. But what a seed has sealed outlives the read. A generation of the master secret already waited for the witnesses.

| Option | Verdict |
|---|---|
| Hold back every read after such a block, as [for a seed that no majority has](encrypted-under-an-unsaved-seed.md) | All reads would stop for as long as the witnesses are down |
| Go on with the last witnessed version | This node may only lag: another may have acknowledged the rotation, and the old version may have leaked |
| Refuse at once | It would fail a use that follows its own rotation at another node |
| **The answer waits for that version's word, where it waits for its mark** | Chosen. Only the seeds that it takes count, so other keys and older versions go on. A leased use that meets one takes a confirm, and a lender waits as for its own client |

The wait ends with 503 once the replica says that they are stalled, or after 3 s without news. From then on each such use is refused by itself, so the rest of its batch goes on. A wait also fails if the branch changes.

A node used to ask for the witnessed version only while it had writes. Now it also asks while a key's last change is ahead of what it knows, and after a start it takes the whole state for such a change.
A replica that restarts while two witnesses are down knows of no version, so after 150 ms the node asks all replicas.

**Cost,** not measured. With witnesses, each node asks once for a block that changes a key. Without, there is no message, and one atomic load for each seed. No new format.

**What stays.** A scheduled rotation goes ahead while two witnesses are down, and its key then makes nothing under its newest version until they return. The sequencer could put it off while they are stalled.
If every replica restarts in turn meanwhile, a node that then restarts can use no named key, since nobody who runs knows how far they had come.

**Test.** `witnesses::a_keys_version_is_used_only_once_it_is_witnessed`, on real processes.

## Open: a rollback that loses nothing
Witnesses hear only of writes and orders, so they admit such disks. But clients and members remember later empty blocks, and object. Telling the witnesses of those would make every such rollback need an admin. The objection would have to say that it has no write, as it [would without witnesses](../../docs/reference/known-issues.md).
