# A leaver took its steward's old word

## Symptom
Found by three models, as testers of 0.7.0. A leaver exited with 0, and its reads were gone: after its steward's disk had been full for 2 s, after someone had removed a copy there, and after a power cut had left zeros in one.
By reading, one app's flood also displaced departed nodes' only copies. And a node that had handed nothing over exited with 0, unless it had also left the cluster by itself.

## Cause
The sender remembered the lengths that a steward had once given, and a length says nothing of the bytes. The steward made room by dropping any copy that was a minute old.

## Fix
At its stop a node forgets all that. It asks for each length, sends what lacks, and has every 4 MiB checked by hash, against the synced file. It asks for the lengths once more at the end, and again after it has left. Otherwise it exits with 1.
While it runs, it checks the copies at each new process of a steward, and asks for the lengths every 40 s. A steward cuts off trailing zeros at its start, and what it has failed to sync.

My first thought was to overwrite whatever differs. But then a bad sector at the leaver spoils the only good copy. So only batches that open under the node's key replace anything. A steward that hands on another's trail has no key, and tries another steward, or exits with 1.

## What a tester found in that
A node that was stopped before its boot had a view exited with 0: I had assumed that it had no records, and forgot its earlier boots. And beside full stewards a leaver never exited. They refused its first offer and answered the later ones, and any answer counted as progress. Now only a longer copy, a check or a mend does, and a node waits a second once every steward has failed.
While the permanent nodes refused, a leaver exited with 0 on another spare's word. It still leaves a copy there, but exits with 1 unless every member is known to be passing. And a node whose steward was lost offered the next its older files late, and only for spare room. They now go at once if that steward has left the view, and after 40 s if it is only silent.

## Room
| | Verdict |
|---|---|
| Drop the largest trail's oldest file | A flood through a balancer is in every trail |
| Never drop a departed node's copy | At 100,000 reads a second the stewards would soon keep exported records, and refuse new ones |
| Note which files a reader has fetched | A cursor fetches a departed trail once, so a steward's restart would forget that for good |
| Drop only what is older than an export that is over, or than a week | Built |

No trail takes more than it leaves free, so a modest one finds room beside a flood. A copy is now thinned with its original, which shares its room between apps. The limit went from 4 to 64 GiB, within a quarter of the disk, since 47 whole trails must fit.

## Cost and what stays
A stop takes four more round trips, and reads the whole trail on both sides. Thinned files are sent too, up to eight times a trail's growth once it has reached 1 GiB. Hashes, mending and thinning of copies need format 8.
A flood at all of a steward's nodes can use up their room. Nothing is displaced then, but their newer records have no copy until exports have run, and they exit with 1. The steward takes any export for a whole one, also one with `--since`.

## Tests
`outbox::tests`, `autoscaled::a_leaver_hands_over_what_its_steward_has_lost…` and `a_node_that_no_steward_has_relieved…`.
