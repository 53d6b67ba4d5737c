# Every passing node sent its steward every write's record

## Symptom
Found by a model, as a tester of 0.7.0. For a write of 1,000 bytes, each of six permanent nodes received 1,350 bytes beside 14 autoscaled nodes, and 2,650 beside 140. That breaks P7.

## Cause
Each node copies every write's record from the blocks into its one chain, and a passing node hands that over whole.

## Options
| | Verdict |
|---|---|
| Passing nodes make no copies | Writes would have no record while the few permanent nodes are down, or where there are none |
| A second chain that is not handed over | The same once those nodes have left, and a new kind of file for every reader |
| Hold each copy back until a steward says that its own disk has it | Built |

## Fix
From format 8 a steward's answers name the versions that its own trail has synced. A passing node drops those records. It puts the others into its trail once the steward has gone past them, after 10 s, beyond 4 MiB, or at its stop. Where every node is passing, those in the lowest seats hold nothing back.
An empty record now and then tells the next boot how far this one had got, or that would take all of the store's blocks again.

## Cost
A write's record has fewer copies: one for each permanent node. While writes go on, a passing node asks its steward four times a second.
Such a trail's versions have holes, so one that is read late can make a hole seem a gap. The export therefore waits 2 s, and reads the members again, before it reports versions without a record. `audit verify` reports no hole that begins just where the running nodes' trails end, since those have yet to grow.

## Tests
`withheld::tests`, `trail::a_trail_has_only_the_writes_that_its_steward_has_not_recorded`, and `autoscaled::a_leaver_hands_over_what_its_steward_has_lost…`.
