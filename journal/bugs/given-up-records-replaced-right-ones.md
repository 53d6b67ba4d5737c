# Given-up records replaced right ones

Disaster seed 733820, at 51c9e582. An accepted loss went on from a node that lacked four records of one app. Three nodes came back with those four, and with a later revision of a fifth key, which had been given up.
The app stayed down, although running nodes had every record. No read was wrong, since all of that app's reads fail meanwhile.

## The cause
Where no peer has every record, the higher version of two wins: in a comparison with a peer that lacks the app, in a copied span, and in a pool. That takes a returning disk for one that is behind.
This one was ahead. Its given-up record replaced the right one on every disk, so the digest could never match again.

## Options
| Option | Verdict |
|---|---|
| Tell every store which versions the recoveries left out | The first prototype. It mended one of the three places. It skipped recoveries whose last version is not exact, and could not see a rival branch, whose versions may be lower than the kept ones |
| Let the digest decide between two records | It needs no view, but a store could take nothing until all adds up. Today three damaged disks mend each other step by step |
| The returning node deletes its given-up records | It may have the only copy of an older value in one of them |
| **It takes them back before it copies** | Chosen. It is then a disk that is behind and has lost records, which all three places handle. No peer ever sees such a record, not even one of 0.6.0 |

A record with only given-up values is deleted. Any other keeps its values, under a version below its oldest, so the right record wins. The whole state was set aside before that.
The node finds the parting among its own recent blocks, by halving. If it lies further back, the view gives a version that errs low. The node then copies more than it must, and may fail to mend an app.

## The admin erred too
The simulated admin then went back to a folder that lacked the app, and not to the sound one beside it. Mending only that admin made the seed pass, and would have hidden the bug.
An operator could not have chosen better, since no name said which folder was whole. `status` can't know without opening each. But the node knows when it makes one, so a folder that lacks records now ends in `+damaged`, and `status` says to avoid those.

The script is `a_given_up_disk_mends_a_lost_record_and_replaces_no_right_one`.
