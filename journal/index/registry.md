# The registry, members and time

Part of [the journal](../README.md), newest first. `journal/index.py` writes this page.

## Decisions
| Entry | Release | Status |
|---|---|---|
| [A deaf leader's floor](../a-deaf-leaders-floor.md) | 0.8.0 | current |
| [Cluster time: every rule](../evidence/time-in-detail.md) | 0.7.0 | current |
| [The registry's consensus: every rule](../evidence/registry-in-detail.md) | 0.7.0 | current |
| [Starved servers](../starved-servers.md) | 0.5.0 | current |
| [Dropping silent members](../dropping-silent-members.md) | 0.5.0 | current |
| [An order is planned once](../an-order-is-planned-once.md) | 0.5.0 | current |
| [Losing the leader's region](../losing-the-leaders-region.md) | 0.3.0 | current |
| [Time that hosts control](../time-that-hosts-control.md) | 0.2.0 | current |
| [One genesis, even after a restore](../one-genesis.md) | 0.2.0 | current |
| [Back from an outage](../back-from-an-outage.md) | 0.2.0 | current |
| [A region, and then a replica](../a-region-and-then-a-replica.md) | 0.2.0 | current |
| [Take Raft's core from a library, and nothing around it](../raft-library.md) | 0.1.0 | current |
| [Links that keep breaking](../links-that-keep-breaking.md) | 0.1.0 | current |
| [When to end a term](../ending-a-term.md) | 0.1.0 | current |

## Bugs
| Entry | Release | Status |
|---|---|---|
| [Every report went to the dead replica](../bugs/every-report-went-to-the-dead-replica.md) | 0.8.0 | current |
| [A logout counted as a change of policy](../bugs/a-logout-was-a-change-of-policy.md) | 0.8.0 | current |
| [A follower with a hung disk got one MiB of the log](../bugs/a-hung-follower-got-one-mib.md) | 0.8.0 | current |
| [A deaf leader kept its followers](../bugs/a-deaf-leader-kept-its-followers.md) | 0.8.0 | current |
| [A replica with a crawling clock kept the lead](../bugs/a-crawling-clock-kept-the-lead.md) | 0.8.0 | current |
| [One replica took all of a region's logins](../bugs/one-replica-took-a-regions-logins.md) | 0.7.0 | current |
| [Logins without a leader lasted a second](../bugs/logins-without-a-leader-lasted-a-second.md) | 0.7.0 | current |
| [A second missed pause left the old votes standing](../bugs/a-second-missed-pause-left-old-votes.md) | 0.7.0 | current |
| [A half-cut leader doubts the time](../bugs/a-half-cut-leader-doubts-the-time.md) | 0.7.0 | current |
| [The removal that `status` advised could not end](../bugs/the-advised-removal-could-not-end.md) | 0.6.0 | current |
| [A roll that obeyed `/readyz` left members in one region](../bugs/ready-joiners-ended-two-regions.md) | 0.6.0 | current |
| [A date that could not be read lost its veto](../bugs/an-unreadable-date-lost-its-veto.md) | 0.6.0 | current |
| [A joiner with a full disk kept dead members from being dropped](../bugs/an-idle-joiner-stopped-the-drop.md) | 0.6.0 | current |
| [After a long pause, a replica that had missed it vouched for the old time](../bugs/a-withheld-vote-left-old-votes-standing.md) | 0.6.0 | current |
| [A peer with a stopped clock vouched for an old anchor](../bugs/a-stopped-clock-vouched-for-an-old-anchor.md) | 0.6.0 | current |
| [A slow link kept a far clock from being outvoted](../bugs/a-slow-link-shielded-a-far-clock.md) | 0.6.0 | current |
| [A serving cluster passed for dead](../bugs/a-serving-cluster-passed-for-dead.md) | 0.6.0 | current |
| [After a cut, a node went back to replicas that were behind](../bugs/a-node-went-back-to-a-replica-that-was-behind.md) | 0.6.0 | current |
| [A migration shuts out a replica, by an order that never passed](../bugs/a-migration-shuts-out-a-replica.md) | 0.6.0 | current |
| [A clock that had been mended stayed outvoted](../bugs/a-mended-clock-stayed-outvoted.md) | 0.6.0 | current |
| [A dropped node whose return was interrupted could never join](../bugs/a-dropped-node-was-locked-out.md) | 0.6.0 | current |
| [After a cut, a node waited a second for a replica that was behind](../bugs/a-cut-made-a-node-too-patient.md) | 0.6.0 | current |
| [A crash during `registry replace` needed a recovery](../bugs/a-crash-during-a-replacement-needed-a-recovery.md) | 0.6.0 | current |
| [The first node to report a load seemed starved](../bugs/the-first-to-report-a-load-seemed-starved.md) | 0.5.0 | current |
| [`status` advised a removal that the registry must refuse](../bugs/only-leavers-were-left.md) | 0.5.0 | current |
| [Nodes that had left were shown as rejected](../bugs/leavers-were-shown-as-rejected.md) | 0.5.0 | current |
| [A term's end was counted twice](../bugs/a-terms-end-was-counted-twice.md) | 0.5.0 | current |
| [A planned stop took the quorum if another replica's disk had just hung](../bugs/a-stop-just-after-a-disk-hung.md) | 0.5.0 | current |
| [An orderly scale-in took the majority](../bugs/a-scale-in-beside-dead-nodes.md) | 0.5.0 | current |
| [A revoked member filled the join window](../bugs/a-revoked-member-filled-the-window.md) | 0.5.0 | current |
| [A node said that it served while its certificate had expired](../bugs/a-node-served-with-an-expired-certificate.md) | 0.5.0 | current |
| [A new term was ended by a report from before it](../bugs/a-new-term-ended-by-an-old-report.md) | 0.5.0 | current |
| [A new leader took its own new sequencer for gone](../bugs/a-new-sequencer-passed-for-gone.md) | 0.5.0 | current |
| [A node's new boot was marked as silent](../bugs/a-new-boot-was-taken-for-silent.md) | 0.5.0 | current |
| [A borrowed read was answered after a long pause](../bugs/a-loan-outlasted-a-pause.md) | 0.5.0 | current |
| [One leaping clock took cluster time along, beside an outvoted one](../bugs/a-leap-beside-an-outvoted-clock.md) | 0.5.0 | current |
| [A jump of the leader's clocks pauses writes, ten seconds later](../bugs/a-jump-of-the-leaders-clocks.md) | 0.5.0 | current |
| [A demoted replica passed `/readyz`](../bugs/a-demoted-replica-said-ready.md) | 0.5.0 | current |
| [A replica whose proposal had been withdrawn could get a slot that no folder believed](../bugs/withdrawn-replica-gets-a-slot.md) | 0.4.0 | current |
| [Two replicas were replaced at once, and the registry lost its quorum](../bugs/two-replacements-at-once.md) | 0.4.0 | current |
| [Cluster time stopped for good after `time set`](../bugs/time-stopped-after-a-correction.md) | 0.4.0 | current |
| [Replacing the only replica lost every later root](../bugs/the-only-replica-was-replaced.md) | 0.4.0 | current |
| [Suspended replicas left time behind for good](../bugs/suspended-replicas-left-time-behind.md) | 0.4.0 | current |
| [After an outage, the time at which it began passed for the present](../bugs/stale-time-passed-for-the-present.md) | 0.4.0 | current |
| [`status` said SAFE when one failure would stop the cluster](../bugs/safe-when-it-was-not.md) | 0.4.0 | current |
| [A sequencer resigned after a mere stall](../bugs/resigns-after-a-stall.md) | 0.4.0 | current |
| [A replica that was replaced before format 3 was still a replica](../bugs/replica-replaced-before-raise.md) | 0.4.0 | replaced by [Serving only formats 6 and 7](../serving-only-formats-6-and-7.md) |
| [Replacing the replicas in turn lost most of a long admin log](../bugs/replaced-replicas-lose-the-admin-log.md) | 0.4.0 | current |
| [`registry replace` took the quorum away](../bugs/replace-takes-the-quorum.md) | 0.4.0 | current |
| [`registry replace` misreported, once its order came first](../bugs/replace-after-its-order.md) | 0.4.0 | current |
| [`release allow` hid that only the registry had its order](../bugs/release-allow-hid-that-it-was-unsaved.md) | 0.4.0 | current |
| [An order was refused, and then carried out](../bugs/refused-but-applied.md) | 0.4.0 | current |
| [`node remove` said "Done" after it was called off](../bugs/orders-that-wait.md) | 0.4.0 | current |
| [The first rule for doubt let one replica's clock stop service](../bugs/one-replicas-clock-stopped-service.md) | 0.4.0 | current |
| [When most key nodes are killed outright, the rest wait for an admin](../bugs/most-nodes-killed-outright.md) | 0.4.0 | current |
| [What is left under the limits of cluster time, and why](../bugs/limits-of-time.md) | 0.4.0 | current |
| [After a planned stop and start, nodes were thrown out and looked healthy](../bugs/leaver-removed-after-its-restart.md) | 0.4.0 | current |
| [Late votes held cluster time back, with no doubt shown](../bugs/late-votes-held-time-back.md) | 0.4.0 | current |
| [The registry's largest state did not fit a link](../bugs/largest-view-outgrew-a-link.md) | 0.4.0 | current |
| [Key nodes' clocks, or one replica's, held time back](../bugs/key-nodes-held-time-back.md) | 0.4.0 | current |
| [An order said "Done" before any key node had saved it](../bugs/done-before-it-was-saved.md) | 0.4.0 | current |
| [A dead boot took the running one's slot](../bugs/dead-boot-takes-the-slot.md) | 0.4.0 | current |
| [One altered byte in a replica's log kept it down](../bugs/damaged-format-byte-stops-a-replica.md) | 0.4.0 | current |
| [With over seven nodes, `status` missed large cuts](../bugs/cuts-unseen-in-a-large-cluster.md) | 0.4.0 | current |
| [One old entry let replicas follow their clocks' step back](../bugs/an-old-entry-bore-out-a-step-back.md) | 0.4.0 | current |
| [With a million revoked clients, writes stalled at every snapshot](../bugs/all-replicas-wrote-their-snapshots-at-once.md) | 0.4.0 | current |
| [`admin set` said that the registry refused, although it was carried out](../bugs/admin-set-refused-but-applied.md) | 0.4.0 | current |
| [A stopping leader handed over to nobody](../bugs/a-stopping-leader-had-no-heir.md) | 0.4.0 | current |
| [A replica's slow clock was never outvoted](../bugs/a-slow-clock-was-never-outvoted.md) | 0.4.0 | current |
| [`registry replace` with the slot's own key said that the old machine was shut out](../bugs/a-slots-own-key-replaced-it.md) | 0.4.0 | current |
| [A script's `time set` took any clock](../bugs/a-script-set-a-wrong-time.md) | 0.4.0 | current |
| [A restart forgets which clock was outvoted (open)](../bugs/a-restart-forgot-an-outvoted-clock.md) | 0.4.0 | current |
| [A replica that restarted while another of three was down stopped the registry](../bugs/a-restart-beside-a-lost-replica.md) | 0.4.0 | current |
| [`registry replace` counted a replica whose disk hung](../bugs/a-replacement-beside-a-hung-disk.md) | 0.4.0 | current |
| [A promise that was called off barred a replica's restart for good](../bugs/a-promise-that-was-called-off.md) | 0.4.0 | current |
| [A majority in one region refused even derives](../bugs/a-majority-in-one-region-stopped.md) | 0.4.0 | current |
| [A registry leader whose clock kept leaping stopped all writes](../bugs/a-leaders-leaping-clock-stopped-writes.md) | 0.4.0 | current |
| [A fenced node stuck to a dead replica](../bugs/a-fenced-node-stuck-to-a-dead-replica.md) | 0.4.0 | current |
| [A dead process's late vote took the place of its successor's](../bugs/a-dead-process-outvoted-its-successor.md) | 0.4.0 | current |
