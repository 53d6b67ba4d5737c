# Stewards fell behind, and stayed behind

## Symptom
Found by models, as testers of 0.7.0. 140 autoscaled nodes handed their trails to three permanent ones whose syncs took 30 ms. The hand-over stuck for all of them, and still did 40 s after the last request. Once they were killed, the export had none of their reads.
Another leaver had to send 400 MB to a steward 140 ms away. It managed 6 MB/s, and the systemd unit killed it after 35 s.

## Cause
A steward took one offer at a time, with up to four syncs each, also those that their senders had given up. A sender waited 2 s, ignored a later answer, and began again at the next steward, which is the dearest kind of offer. It had 1 MiB on its way.

## Fix
A steward takes all waiting offers together. It syncs each file once, 32 at a time, and its folder at most once. A sender uses every answer, however late, and waits three times as long as that steward has lately needed, from 2 to 8 s. It has from 256 KiB to 8 MiB on its way, and halves that when answers slow down. The unit allows a stop ten minutes.
At first silence doubled that wait too. A tester then showed that a node went back to a hung steward every 30 s, and handed nothing over for 8 s. Now it goes back only once that one has answered an empty offer, and at a stop it waits 3 s at most.

## Options
| | Verdict |
|---|---|
| One `syncfs` for all | It would also wait for the store's unsynced compactions |
| One log for all senders | One sync, but a new layout for every reader, and for those who copy files |
| Answer before the sync | A power cut of a whole region would lose more than it does |

## Cost
A steward can hold 64 MiB of waiting offers, and as much that it is storing. On a disk that serves one sync at a time, a round still takes one for each sender. A machine's shutdown can wait ten minutes for a leaver that the majority needs.

## Tests
`outbox::tests::one_bad_offer_fails_no_other_of_those_that_are_taken_together`, `a_steward_gets_only_what_it_lacks_in_several_pieces_at_once`, and `pace::tests`. The testers' scripts with 140 nodes and with 400 MB stay among the cases, and must pass when run on request.
