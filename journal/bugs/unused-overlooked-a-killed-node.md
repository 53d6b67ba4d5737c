# `audit unused` called a trail whole although a node was killed

## Symptom
A known issue of 0.5.0, found by a model as a tester. A secret that was read only in a node's last second was listed, with exit 0.

## Cause
The export did not say that a chain was left open. Nor could it tell that from a boot that still runs, since the next chain began only with its first record.

## Fix
A boot seals its link to the last chain at once. The export prints `unclosed` for an open chain that has such a link, or whose node has gone, and `unused` then exits with 1.
A cursor that 0.5.0 has rewritten now counts every node as having been silent, so that `caught_up` follows.

## What was not done
**Failing `export` and `verify` too.** Every crash would then look like tampering, to `verify` for good.

## Cost and what stays
`unused` exits with 1 for any span with a crash in it. At format 4 there are no links. A boot that dies before the registry hears of its chain still leaves no trace.

## Test
`unused::a_killed_nodes_last_reads_raise_a_doubt`.
