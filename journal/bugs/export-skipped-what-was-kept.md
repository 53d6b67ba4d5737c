# An export skipped for good the records that its node had kept

**Found by** a model tester of the operator's tools.

**How it showed.** One app's reads kept a trail at its 1 GiB. A first export called 232,016 records missing, moved its cursor past them, and never showed 14 of a quiet app's 124 reads, which the node still had.

**Cause.** The node listed its files once. When it made room during the fetch, it passed over a file that was gone, and never sent the new one with what had been kept of it.

**Fix.** At the end it lists them again, until no kept file is new. It then also sends what the other files have gained, since a kept file can reach past them.

**Not taken.** Opening every file first: a node can have thousands, one for each boot.

**Cost.** Kept records may be sent twice. A fetch that thereby passes 1.25 GiB fails, and moves no cursor.

**Test.** `an_export_takes_in_what_its_node_keeps_while_it_makes_room` in `crates/audit/tests/damage.rs`.
