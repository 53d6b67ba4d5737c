# A node that only another history had dropped came back on former admins' papers

**Found by** reading the code for [two failed seeds](../an-oracle-for-foundings.md#with-silent-members-dropped), which turned out to have another cause.

**Symptom.** The admins remove a node and hand over to heirs, so its certificate no longer admits it. On old disks it is still a member. Former admins repeat the same `admin set` there, and that registry drops the node as silent.
The heirs recover with `--keep`, and keep the true history. The node then gets a slot, and with it all later data.

**Cause.** The registry remembers whom it has dropped or cut off, outside the view. An adoption forgot that only if it changed the admins, and here both histories have the same.

**Fix.** The registry keeps those notes only if the recovery adopts its own view. Otherwise a dropped node with old papers must be certified again, as after the loss of the registry's disks.
Keeping them for any view that descends from the registry's would not do: the later part may have removed that node.

**Test.** `a_node_that_only_another_history_has_dropped_does_not_return_on_old_papers`.
