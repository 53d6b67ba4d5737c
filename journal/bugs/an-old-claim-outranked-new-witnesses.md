# An old claim outranked new witnesses

**Found by** a model's test of witnesses, on real processes of 0.7.0.

**How it showed.** The admins removed the witnesses, rebuilt the registry, and named new ones. Later the nodes went back to a moment under those, and the replicas to one under the first. A plain `recover` said "Done", and lost a write and a revocation.

**Cause.** The rebuild lost the log's claim, so the new witnesses' claims counted from 1. The recovery compared the old log's rank with their notes, found it higher, and consulted none.

**Fix.** Three rules, of which I first expected to need one:

1. Each claim is numbered above the one in the list's edition, which the key nodes' views keep.
2. That does not help a cluster that 0.7.0 has renumbered, nor one whose witnesses were given up on old disks. So once a recovery has brought a witness that the log never named, every note counts as ahead of the log. A claim that the former witnesses granted is yielded, and no note is sent under it.
3. Editions have the same flaw: a history that was given up can have the higher one, and its witnesses then displaced the present ones. From format 8 the log's list stays only if the adopted view has not gone on without that log. At format 7 such a recovery asks for `--accept-loss`, but may not show the loss.

Forgetting the log's rank in the adoption would do for the second, but changes what a command does, and so needs the raise.

**Cost.** None that I know of.

**Tests.** The three in the registry's `recovery/claims.rs`.
