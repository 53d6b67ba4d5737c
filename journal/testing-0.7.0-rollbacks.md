# Testing 0.7.0: proofs, kept nodes and leaping clocks

A model that wrote none of it read the code behind [proofs](signed-evidence.md), [kept nodes](keep-every-whole-state.md) and [rounds without a leaper](bugs/a-second-missed-pause-left-old-votes.md), and tried it on real processes. No acknowledged write was lost unasked at format 7.

## What was found
- [A lapsed `--keep` kept the other history](bugs/a-lapsed-keep-kept-the-other-history.md)
- [A plain recovery dropped orders that a node's blocks told of](bugs/a-recovery-dropped-orders-that-blocks-told-of.md)
- [A proof outlived the raise](bugs/a-proof-outlived-the-raise.md)
- [Status advised a loss where a certificate would do](bugs/status-advised-a-loss-before-a-certificate.md)
- [A node that could not serve blamed its audit trail](bugs/a-node-that-could-not-serve-blamed-its-trail.md)

## Random rollbacks
Each round gave some orders and faults, copied every folder, and gave more. Then the replicas and three of four nodes went back. The fourth ran on or restarted, at times without `view` or `keys`, and was often one that had been revoked in the copy.
The orders were revocations, removals, `admin set`, new roots and replicas, rotations, the standing excuse and the raise. The faults were kills, pauses and emptied disks. A third of the clusters began as 0.6.0, and started each server from either release. A checker compared each read with all that had been shown before it.

90 clusters had about 240 rollbacks, 16,000 acknowledged writes and 12,000 reads. Two gave older values. Both were at format 6, with a revoked node that had lost its view, which the manual [lists](../docs/reference/formats.md#at-format-6).
Another 14 stopped early through the rig: it expected a node back that needed a new certificate or restoration, left the authority on 0.6.0, or had its executable rebuilt under it.

## Scripts
| Tried | Result |
|---|---|
| A removed node is kept while no member answers. Orders, cold starts and returning members follow | Right in 4 variants |
| The same, but one to three members answer with empty disks | Right. It served within 13 s in 6 runs. In an earlier one, with two new joiners, it took over 50 s, for no cause that was found |
| A revoked node of a given-up history runs on through a power cut, an emptied registry and an old one | It stopped nothing again, in 8 variants |
| Nine patterns of paused replicas | Reads returned within 0.5 s, and 0.3 s with 0.6.0 |
| One replica's clocks jump by 1.5 s to 10 minutes, again and again, mostly with another paused | The longest gaps were within 0.4 s of 0.6.0's |
| One replica's clocks miss a pause, and another stays away | No ended secret was read in 20 rounds. All reads were refused, with 0.6.0 too, so this did not reach the old bug |

Not tried: restored backups, dropped nodes, damaged files, and power cuts that lose unsynced bytes.
