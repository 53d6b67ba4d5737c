# Seven scenes, and another deal of the dice

A [draft](../three-seconds.md#what-went-wrong), commit 956b6597, failed seven of the simulator's set scenes. One was its own fault. Six passed again once it drew one random number less, which explains nothing.

To deal again, I set the stream of each world's generator from a variable, and ran the scenes on commit 807881d0, which lacks the draft's extra draw. The traces are from those deals, and not from the draft.

| Scene | Deals that failed, before and after | Cause |
|---|---|---|
| `a_minimum_that_was_lowered_during_a_cut…` (P2) | 21 of 60, then 0 | [A bug](#a-write-that-was-only-read), which [was mended later](a-write-that-was-only-read.md) |
| `members_that_admins_ousted_during_a_cut…` (P3) | 6 of 60, then 0 | [A limit](#the-revoked-answer-each-other) that the oracle did not know |
| `one_apps_lost_record_stops_no_other_app` | 3 of 12, then 2 | [The set-up](#a-block-that-no-node-had-applied) |
| `writes_resume_two_seconds…` and `writes_resume_four_seconds…` | Not dealt again | The set-up, by reading. A region with no survivor keeps its last slot by design. Commit c570b929 mends that, with the same complaint, and the draft lacked it |
| `a_given_up_disk_mends_a_lost_record…` | Not dealt again | The set-up found no moment at which a record is lost. The same commit tries more |

## A write that was only read
Six of nine members are cut off. The other three reach the registry, which anchors their blocks at once and carries them. The three apply those blocks and answer reads from them, while the writers get `outcome_unknown`.
Then the three stop, and the replicas go back to before those blocks. The six have run on, and the minimum is nine, so no roll is called. They put other blocks at the same heights.

The roll call's exception rests on this: one of a majority has stored each *acknowledged* write. That holds, and so does [the guarantee](../../docs/trust-model.md#the-guarantee). But a read has shown a write, and later reads don't.
The first deal that I traced had only an empty block there, and I nearly took it for harmless. Of the 21, 20 had blocks with writes. By reading, three nodes at the default minimum can do the same.

| Option | Cost |
|---|---|
| A read waits until a majority has stored the head | Reads stop with the writes when most nodes are lost, and wait longer under writes across regions |
| Always call the roll | A restart of the replicas then waits for each member that is off |

Neither is small, and I measured neither. So it is a known issue, whose test looks for a deal in which a client has seen such a write.
The old scene now asserts that nobody was dropped and no write acknowledged, and only then lets the oracle forget those blocks.

With witnesses, none of 30 deals forked: the six refused to serve. There the lost order to lower the minimum gives the rollback away. A rollback that loses no order was not tried, and [the manual](../../docs/operate/witnesses.md#the-guarantee) already says that it can lose a write that was only read.

## The revoked answer each other
Six members are revoked during a cut, and never hear of it. Under replicas from before that, they get quorum checks while the roll call waits, and one that is a block behind asks another for it.
Both are revoked, and neither has anything from after the cut. The manual said only that such a registry gives a revoked node the keys to its own disk, and now says this too.
In that scene the oracle now lets the revoked answer each other. It still checks that they get no later value, and no answer from any other node. With witnesses, none of 30 deals had such an answer.

## A block that no node had applied
The scene damages a record on every disk, and took an unanswered list as proof that one app's record was lost. In the deal that I traced, the damage came before any node had applied that block. All apps then stop, which is a known issue.
The set-up now skips such moments, and tries four seeds. In two of twelve deals it still can't make the damage that it needs, and fails before it checks anything.

## A recovery that did not end
`kedge-sim --rollbacks --witnesses replay 7200374` failed at commit fb7d836b. Other admins took over in the middle of a recovery, and `status` told them to run `recover --accept-loss --keep` with a node's id.
The simulated admin knew only the wording `--keep NODE`, so it left that flag out. It was asked for it 23 s later, and its last order came 85 s into the 90 that are allowed.

It now gives the flag that the status spells out. At that commit, with only this change, the same seed serves again after 69 s. The limit and the product are unchanged.

Fresh seeds then found another, in which that wording never appears: `kedge-sim --rollbacks replay 7300001`, at commit 807881d0. An accepted loss goes on from three disks of which none is whole, and the admin then empties the other four.
One app's records are so lost, and `status` says so. The simulated admin has no step for that. I read only the trace's end, and did not check whether the recovery showed that loss.
