# A dismissed certifier got new certificates by repeating an order

**Found by.** A model tester of who gets in and who is kept out.

**How it showed.** An admin whose duty had ended repeated her old order. She got a new serial number under the newest root, on no record, and so
escaped `delegate remove`, `--serial` and `root retire`.

**Cause.** A recorded order was obeyed again with no check of its signers, and the serial number was random.

**Fix.** The signers are judged at each repeat, and the serial number comes from the order. The same mistake was in every other call: a caller was
judged when the call arrived, perhaps by a replica that its host held back. Each is now judged again after the quorum round.

**Cost.** One more signature check for each admin's call. Not measured.

**Test.** `trust::a_dismissed_certifier_gets_nothing_by_repeating_an_order`, and `withdrawn_and_replayed` in `kedge/tests/custody.rs`. The held-back
replica has no test.
