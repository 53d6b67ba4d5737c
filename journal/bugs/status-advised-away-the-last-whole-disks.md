# `status` advised away the last whole disks

**Found by** the simulator: `kedge-sim --rollbacks replay 7300001`, at commit 807881d0. It was [listed as an untraced loss](seven-scenes-and-another-deal.md#a-recovery-that-did-not-end).

## What happened
Three of seven nodes went back to damaged disks, and the four sound ones stayed off. The admins accepted the loss of the silent ones. That gives up "whatever only those disks have", so the letter of the manual held. But the loss was neither shown nor unavoidable.

| Time | Step | Fault |
|---|---|---|
| 150 s | The recovery goes on from two states that both lack records, so that their nodes can [pool them](recover-took-any-witness.md) | It shows no loss. Had it shown one, it would have promised every write up to some version, which is false of such states |
| 151 s | The four return with whole disks. They have been through a recovery since, so they are strangers. `status` says to keep their disks | |
| 168 s | The members give up pooling, and go on without one app | `status` now says to move the strangers' `data/` away. Two lines below, it says to bring back a disk that has the app's records |

The simulated admin empties a disk where a person would have moved a folder, so on real machines the records would still have been somewhere. The advice was wrong all the same.
It took a node that offers a height for one that has the data. A node that has written records off offers one too, and so does an empty one that has yet to catch up.

## Fixes
| Option | Verdict |
|---|---|
| Refuse to go on from damaged states | They often have everything between them, and may be all that is left |
| Pool during the recovery, and show the exact loss | Fenced nodes answer no peer. That is a redesign |
| Say it only in `status` | The command prints the loss that is signed, and a script reads nothing else |
| **Make it part of the loss that the admins sign** | Chosen. One field in format 7. Before the raise a recovery goes on as it did |
| Let strangers mend the members | Their history is one that nobody weighed, and must not come back unnamed |
| **Advise keeping a stranger's disk until some node has caught up and lacks nothing** | Chosen. It covers lost values too, of which a recovery can't know |

`recover --accept-loss --keep NODE` then brings the app back, and shows any later writes that this costs.
The simulated admin needed one change to find that step. It had counted a node that goes on without an app as whole, just as `status` did.

The scenes are `a_recovery_says_that_no_disk_that_it_goes_on_from_is_whole` and `status_spares_the_strangers_that_have_what_every_member_lacks`.
My first version of them removed each disk's older files. That lost the headers too, so the recovery showed "every stored secret", and `status` was right by another rule.
