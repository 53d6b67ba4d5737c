# What an export missed at the stewards

A tester, a model, compared the reads that clients got with the lines of `audit export`, while [nodes came and went](../a-trail-that-outlasts-an-autoscaler.md). It found four faults, all in the command. Three are fixed.

## A kill just after the first reads
In 5 of 9 runs the export exited with 0, with reads missing and no `unclosed`. A new node serves once its first batch is anchored, and that batch holds no record. The export took a chain for open only once it had read a record of it.

Dropping that condition is not enough. The steward may lack even the empty batch, and then the registry's head, one batch ahead with no record more, looks like a close. And a chain with no record is read from its start at each run, so it would be named again and again. Now a chain is open from the first time that its first batch or that batch's head is seen, and only a second batch can be its close.

The price: a new node that is killed before any read is `unclosed` too. No reader can tell the two apart.

## A rollback of the registry
The replicas went back to before a node joined and left. The export asked only for the trails that the registry knew, and exited with 0 without that node's 50 reads. The report also blamed `find` and `verify`, but they take the nodes from the files' names, and did read the copy.

The export now asks every member whose trails it keeps, and reads the unknown ones too. That is one more short errand to each member in every run, and up to 10 s more if one hangs. A node that joins during the run is unknown as well, so the registry is asked again, and one with a head or a slot is left to the next run.

The registry has no head for such a trail, so a whole boot that its steward has lost goes unnoticed.

## A dropped steward
Only nodes with a slot counted as stewards that may yet answer. So a trail at a dropped one was a `gap`, and the cursor never asked for it again. Dropped nodes now count. Nobody knows whose copies they have, so each node that leaves is `silent` until they return or are removed. What the other stewards have is still shown at once, if it has no hole.

## Left: a leaver that returns with an empty disk
A member's trail is read from that member alone, so its earlier boots are a false gap while it stays. Always adding the copies would double the traffic for every passing node. Adding them only where records lack needs a second reading, and a rule for silent stewards, which was not built. It is a [known issue](../../docs/reference/known-issues.md#smaller-ones).
