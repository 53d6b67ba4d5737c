# An export skipped for good the records that its node had kept

**Found by** a model tester of the operator's tools.

**How it showed.** One app's reads kept a trail at its 1 GiB. A first export called 232,016 records missing, moved its cursor past them, and never showed 14 of a quiet app's 124 reads, which the node still had.

**Cause.** The node listed its files once. When it made room during the fetch, it passed over a file that was gone, and never sent the new one with what had been kept of it.

**Fix.** At the end it lists them again, until no kept file is new. It then also sends what the files of the first listing have gained, since a kept file can reach past them.

**Not taken.** Opening every file first: a node can have thousands, one for each boot.

**Cost.** Kept records may be sent twice. A fetch that thereby passes 1.25 GiB fails, and moves no cursor.

**Test.** `an_export_takes_in_what_its_node_keeps_while_it_makes_room` in `crates/audit/tests/damage.rs`.

**The first fix also sent every newer file,** and so chased a flood, as a model tester showed. With 10 MB of records a second and a fetch at 25, each run passed 1.25 GiB and was thrown away.
Newer files now wait for the next run.

**That left a hole of its own.** If the whole trail turned over during one fetch, a kept file could reach past a newer file that had not been sent. The reader called that file a gap,
and moved its cursor past it. An export now reads kept files only as far as the heads that the registry had when it began, or as the whole files that it got.
A kept file that goes further is fetched again by the next run. The rule is the reader's, so it needs no new request and works with nodes of 0.4.0.

A chain without a head may be very old, or newer than the export. The first must be read and the second not, so the reader asks for the heads once more if it got a kept file.
The rule takes a head to be on disk when the fetch begins, or in a file that was begun by then. Only a disk that is a whole file behind, and then takes a whole trail during the fetch, breaks that.

**Test.** `a_trail_that_turns_over_during_a_fetch_leaves_no_file_behind` in `audit/src/export.rs`.
