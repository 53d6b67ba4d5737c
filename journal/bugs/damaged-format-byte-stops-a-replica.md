# One altered byte in a replica's log kept it down

**Found by** a model tester of the core, by reading.

**How it showed.** If damage hit the format's number in the log's header, the replica took the log for a newer release's, and exited until someone emptied its folder.

**Cause.** That byte is not sealed, and any unknown number was believed.

**Fix.** A log whose records open, and whose state has a known format, is read whatever that byte says.

**The first fix** still believed the one number above the newest. The header rises before the snapshot does, so the records could not rule out that the next release wrote them.
Now each format from 4 on seals its log under keys of its own, so the key that fits says what the number was. A later release must keep to that.

**Cost.** None.

**Tests.** `damage_leaves_a_prefix_and_other_keys_open_nothing` and `a_later_releases_log_is_told_from_one_whose_number_is_damaged`.
