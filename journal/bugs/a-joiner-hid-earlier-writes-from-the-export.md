# A joiner's trail hid every earlier write from `audit export`

## Symptom
Found by a model, as a tester of 0.5.0. A node joined while an app purged expired secrets. `audit export` then left out all earlier writes of all apps, with no gap and exit 0, and its cursor skipped them for good.
It took no fault, only that the joiner had the lowest id.

## Cause
A trail's first record from a block says that it covers the versions after its write's, less one. A write that changes nothing for readers has the version 0, so the joiner claimed everything after 0.
The export shows each write once, and took those for shown.

## Fix
The recorder goes by the first write that has a version. Trails with the false claim are stored already, so the reader too counts such a record only from its own write.
A first try distrusted every record that starts at 0, and an existing test showed that it then missed a true gap after a cluster's first upkeep.

It costs nothing. A cursor that has skipped writes can't tell, so the changelog says to export once without it.

## Test
`writes::tests::a_trail_that_begins_with_a_write_of_no_version_accounts_for_no_earlier_ones`. The tester's script passes.
