# An export skipped for good the records that its node had kept

**Found by** a model tester of the operator's tools.

**How it showed.** One app's reads kept a trail at its 1 GiB. A first export called 232,016 records missing, moved its cursor past them, and never showed 14 of a quiet app's 124 reads, which the node still had.

**Cause.** The node listed its files once. When it made room during the fetch, it passed over a file that was gone, and never sent the new one with what had been kept of it.

**Fix.** At the end it lists them again, until no kept file is new. It then also sends what the files of the first listing have gained, since a kept file can reach past them.

**Not taken.** Opening every file first: a node can have thousands, one for each boot.

**Cost.** Kept records may be sent twice. A fetch that thereby passes 1.25 GiB fails, and moves no cursor.

**Test.** `an_export_takes_in_what_its_node_keeps_while_it_makes_room` in `crates/audit/tests/damage.rs`.

**The first fix also sent every newer file,** and so chased a flood, as a model tester showed. With 10 MB of records a second and a fetch at 25, each run passed 1.25 GiB and was thrown away.
Newer files now wait for the next run. A gap can still be called, and passed, where the node has the records, if the whole trail turns over during one fetch, and a new file in between has none of the flood's. `known_issue_a_trail_that_turns_over_during_a_fetch_can_leave_a_file_behind` shows it.
