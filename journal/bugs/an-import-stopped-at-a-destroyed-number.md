# An import stopped a live key at a destroyed key's number

**Found by** a model, as a tester of [the fix that keeps those numbers](an-import-took-a-destroyed-keys-numbers.md).

**How it showed.** A long import into a key in use was refused at a later part. The key stayed unfinished, and no repeat could pass that part. `restore --key --dry-run` passed where the real run was refused.

**Cause.** Only the sequencer knows a destroyed key's numbers, and it saw one part at a time.

**Fix.** A part can be a *trial*, which the sequencer judges and does not store. An import of several parts tries them all first, and a dry run is only that.

**Not chosen.** A new query would have needed the same rules a second time, at every node.

**What failed.** The next model tester found each trial audited as an import, under another write's version. Now only a denied one has a record.

**Cost.** Format 6, and twice the requests for over eight versions. A dry run needs the right to manage the key. Before the raise it says what it can't know. A trial does not look at the quota, since a repeat mends that.

**Test.** `a_destroyed_keys_number_in_any_part_stops_an_import_before_it_writes_and_a_dry_run_too`.
