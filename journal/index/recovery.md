# Cold starts, rollbacks and recovery

Part of [the journal](../README.md), newest first. `journal/index.py` writes this page.

## Decisions
| Entry | Release | Status |
|---|---|---|
| [A second region's restart, trip by trip](../a-second-region-trip-by-trip.md) | 0.8.0 | current |
| [A model of the roll call](../a-model-of-the-roll-call.md) | 0.8.0 | current |
| [Three seconds after a second region returns](../three-seconds.md) | 0.7.0 | current |
| [One guarantee against rollbacks](../the-guarantee.md) | 0.7.0 | current |
| [Slots on duty: a cold start that does not wait for the dead](../slots-on-duty.md) | 0.7.0 | current |
| [Evidence carries the registry's signature](../signed-evidence.md) | 0.7.0 | current |
| [No time-out gives up a member](../no-time-out-gives-up-a-member.md) | 0.7.0 | current |
| [A recovery proves that it keeps every whole state, or the admins name one](../keep-every-whole-state.md) | 0.7.0 | current |
| [Rollbacks and recovery: every rule](../evidence/rollbacks-in-detail.md) | 0.7.0 | current |
| [Numbers that leap: every rule, and the odds](../evidence/numbers-in-detail.md) | 0.7.0 | current |
| [An outside witness](../an-outside-witness.md) | 0.7.0 | current |
| [Two roll calls after a cold start, and why neither was merged](../two-roll-calls.md) | 0.6.0 | rejected |
| [An oracle with one excuse](../an-oracle-with-one-excuse.md) | 0.6.0 | current |
| [Numbers leap by chance, when they are first used](../numbers-leap-by-chance.md) | 0.5.0 | current |
| [A failover reuses no number](../numbers-across-failovers.md) | 0.5.0 | current |
| [Foundings: a recovery that guesses nothing](../foundings.md) | 0.5.0 | current |
| [Names for the registry's histories](../name-the-registrys-histories.md) | 0.4.0 | current |
| [Restart the registry from untrusted disks](../restart-the-registry-from-untrusted-disks.md) | 0.1.0 | current |
| [Rebuilding the registry from the key nodes](../recover.md) | 0.1.0 | current |

## Bugs
| Entry | Release | Status |
|---|---|---|
| [The witnesses demanded admins whom no server knew](../bugs/witnesses-demanded-admins-whom-nobody-knew.md) | 0.8.0 | current |
| [Two refusals that misled](../bugs/two-refusals-that-misled.md) | 0.8.0 | current |
| [Two recoveries shared their tokens and proposals](../bugs/two-recoveries-shared-their-tokens.md) | 0.8.0 | current |
| [Three short cuts that the model refuted](../bugs/three-short-cuts-that-the-model-refuted.md) | 0.8.0 | current |
| [The last member to die objected](../bugs/the-last-member-to-die-objected.md) | 0.8.0 | current |
| [Steady writes froze a key node's note](../bugs/steady-writes-froze-the-note.md) | 0.8.0 | current |
| [`status` advised away the last whole disks](../bugs/status-advised-away-the-last-whole-disks.md) | 0.8.0 | current |
| [Replicas that were declared dead run on with most members](../bugs/replicas-that-were-declared-dead-run-on.md) | 0.8.0 | current |
| [One lost disk took an accepted loss](../bugs/one-lost-disk-took-an-accepted-loss.md) | 0.8.0 | current |
| [Old reports ended the first term after a restart](../bugs/old-reports-ended-the-first-term.md) | 0.8.0 | current |
| [Old replicas advised a needless loss](../bugs/old-replicas-advised-a-needless-loss.md) | 0.8.0 | current |
| [Old disks had other members, and another minimum](../bugs/old-disks-had-other-members.md) | 0.8.0 | current |
| [Late news spoilt a plain recovery](../bugs/late-news-spoilt-a-plain-recovery.md) | 0.8.0 | current |
| [Former admins took the witnesses away](../bugs/former-admins-took-the-witnesses-away.md) | 0.8.0 | current |
| [Forgotten admins had too long a line to recover](../bugs/forgotten-admins-had-too-long-a-line.md) | 0.8.0 | current |
| [An old claim outranked new witnesses](../bugs/an-old-claim-outranked-new-witnesses.md) | 0.8.0 | current |
| [An excuse came back with a view](../bugs/an-excuse-came-back-with-a-view.md) | 0.8.0 | current |
| [An error passed for the witnesses' word](../bugs/an-error-passed-for-the-witnesses-word.md) | 0.8.0 | current |
| [An ack outlived its block](../bugs/an-ack-outlived-its-block.md) | 0.8.0 | current |
| [A write that was only read](../bugs/a-write-that-was-only-read.md) | 0.8.0 | current |
| [A write hid a keeper's `publish` from the witnesses](../bugs/a-write-hid-a-publish-from-the-witnesses.md) | 0.8.0 | current |
| [A withdrawn escrow returned after a second recovery](../bugs/a-withdrawn-escrow-returned.md) | 0.8.0 | current |
| [A roll call lowered a key node's note](../bugs/a-roll-call-lowered-the-note.md) | 0.8.0 | current |
| [A reused epoch passed for a witnessed order](../bugs/a-reused-epoch-passed-for-a-witnessed-order.md) | 0.8.0 | current |
| [A recovery took its own epochs for another history's](../bugs/a-recovery-took-its-own-epochs-for-anothers.md) | 0.8.0 | current |
| [A recovery skipped a node that was let back](../bugs/a-recovery-skipped-a-node-that-was-let-back.md) | 0.8.0 | current |
| [A recovery dropped endings that a restore keeps](../bugs/a-recovery-dropped-what-a-restore-keeps.md) | 0.8.0 | current |
| [A read-only folder hid a noted order](../bugs/a-read-only-folder-hid-a-noted-order.md) | 0.8.0 | current |
| [A peer's anchor became an objection](../bugs/a-peers-anchor-became-an-objection.md) | 0.8.0 | current |
| [A lost order said "Done"](../bugs/a-lost-order-said-done.md) | 0.8.0 | current |
| [A loss was shown as everything](../bugs/a-loss-was-shown-as-everything.md) | 0.8.0 | current |
| [A loss that nobody agreed to](../bugs/a-loss-that-nobody-agreed-to.md) | 0.8.0 | current |
| [A long branch passed for another](../bugs/a-long-branch-passed-for-another.md) | 0.8.0 | current |
| [A late mount ended the roll call](../bugs/a-late-mount-ended-the-roll-call.md) | 0.8.0 | current |
| [A lapsed order kept its command waiting](../bugs/a-lapsed-order-kept-its-command-waiting.md) | 0.8.0 | current |
| [A lapsed loss ignored the notes](../bugs/a-lapsed-loss-ignored-the-notes.md) | 0.8.0 | current |
| [A gap did without members that a rival had used](../bugs/a-gap-did-without-most-members.md) | 0.8.0 | current |
| [A fork was told by chance](../bugs/a-fork-was-told-by-chance.md) | 0.8.0 | current |
| [A forgotten history served again](../bugs/a-forgotten-history-served-again.md) | 0.8.0 | current |
| [A cut-off leader's head hides a write](../bugs/a-cut-off-leaders-head-hides-a-write.md) | 0.8.0 | current |
| [A cut-off leader ended a term](../bugs/a-cut-off-leader-ended-a-term.md) | 0.8.0 | current |
| [A client that had lost nothing stayed out](../bugs/a-client-of-an-idle-branch-stayed-out.md) | 0.8.0 | current |
| [A claimed secret got other founders](../bugs/a-claimed-secret-got-other-founders.md) | 0.8.0 | current |
| [A certificate outran its entry in the admin log](../bugs/a-certificate-outran-its-entry.md) | 0.8.0 | current |
| [A carried block without a write stopped a recovered cluster](../bugs/a-carried-block-without-a-write.md) | 0.8.0 | current |
| [What a tester found in the witnesses](../bugs/what-a-tester-found-in-witnesses.md) | 0.7.0 | current |
| [Two replicas that ran on unheard took in a third](../bugs/two-replicas-took-in-a-third.md) | 0.7.0 | current |
| [Three recoveries with poor advice](../bugs/three-recoveries-with-poor-advice.md) | 0.7.0 | current |
| [A power cut could tear the mark's copy of `keys`](../bugs/the-spare-keys-could-be-torn.md) | 0.7.0 | current |
| [`status` could advise moving the last disk away](../bugs/status-advised-moving-the-last-disk.md) | 0.7.0 | current |
| [Status advised a loss where a certificate would do](../bugs/status-advised-a-loss-before-a-certificate.md) | 0.7.0 | current |
| [Seven scenes, and another deal of the dice](../bugs/seven-scenes-and-another-deal.md) | 0.7.0 | current |
| [Given-up records replaced right ones](../bugs/given-up-records-replaced-right-ones.md) | 0.7.0 | current |
| [Each order waits again](../bugs/each-order-waits-again.md) | 0.7.0 | current |
| [Members that were cut off skipped the roll call](../bugs/cut-off-members-skipped-the-roll-call.md) | 0.7.0 | current |
| [A member whose log could not be read was given up](../bugs/an-unreadable-log-was-given-up.md) | 0.7.0 | current |
| [An emptied disk spoke for a process that had run on](../bugs/an-emptied-disk-disproved-a-tail.md) | 0.7.0 | current |
| [An `--accept-loss` outlived the restart that should have ended it](../bugs/an-accepted-loss-outlived-a-restart.md) | 0.7.0 | current |
| [An accepted loss dropped writes that whole nodes had](../bugs/an-accepted-loss-dropped-a-whole-nodes-writes.md) | 0.7.0 | current |
| [A stranger's objection asked for a loss that was already accepted](../bugs/a-strangers-objection-outlived-its-disk.md) | 0.7.0 | current |
| [A restarted member led by its last process's claim to a tail](../bugs/a-restarted-member-led-by-its-old-claim.md) | 0.7.0 | current |
| [A holder that had restarted held up every term, even under the standing excuse](../bugs/a-restarted-holder-held-up-the-excuse.md) | 0.7.0 | current |
| [A replica that was declared dead skipped the roll call](../bugs/a-replica-declared-dead-skipped-the-roll.md) | 0.7.0 | current |
| [A recovery renewed a secret that reads had found ended](../bugs/a-recovery-took-a-void-tail.md) | 0.7.0 | current |
| [A plain recovery preferred a partial copy of a tail to the whole original](../bugs/a-recovery-prefers-a-partial-copy.md) | 0.7.0 | current |
| [A plain recovery dropped orders that a node's blocks told of](../bugs/a-recovery-dropped-orders-that-blocks-told-of.md) | 0.7.0 | current |
| [A recovery adopted a lower minimum at once](../bugs/a-recovery-adopted-a-lower-minimum.md) | 0.7.0 | current |
| [A proof outlived the raise, and kept its node from being heard](../bugs/a-proof-outlived-the-raise.md) | 0.7.0 | current |
| [A node that had lost its view was not heard](../bugs/a-node-without-its-view-was-not-heard.md) | 0.7.0 | current |
| [A lone member with a given-up disk said that it was not registered](../bugs/a-lone-given-up-disk-said-it-was-not-registered.md) | 0.7.0 | current |
| [A large tail never landed over narrow links](../bugs/a-large-tail-never-landed.md) | 0.7.0 | current |
| [A lapsed `--keep` kept the other history, and said that it was done](../bugs/a-lapsed-keep-kept-the-other-history.md) | 0.7.0 | current |
| [The node that `--keep` named was not taken](../bugs/a-kept-node-was-not-taken.md) | 0.7.0 | current |
| [A held `--accept-loss` replaced a later recovery in an emptied registry](../bugs/a-held-order-went-by-another-logs-count.md) | 0.7.0 | current |
| [A fast clock put a founding after later writes](../bugs/a-fast-clock-put-a-founding-after-later-writes.md) | 0.7.0 | current |
| [Three lost writes that the roll call does not reach](../bugs/what-no-roll-call-reaches.md) | 0.6.0 | current |
| [Two disaster seeds that stay open](../bugs/two-disaster-seeds-that-stay-open.md) | 0.6.0 | current |
| [A node that was turned away counted as one that agrees](../bugs/turned-away-nodes-were-not-heard.md) | 0.6.0 | current |
| [A restarted cluster took a member's silence for consent](../bugs/silence-was-taken-for-consent.md) | 0.6.0 | current |
| [Retired replicas made a registry, and served old values](../bugs/retired-replicas-made-a-registry.md) | 0.6.0 | current |
| [Old disks brought back a cancelled removal, with its excuse](../bugs/old-disks-brought-back-an-excuse.md) | 0.6.0 | current |
| [A member that only former admins had certified was not heard](../bugs/former-admins-member-was-not-heard.md) | 0.6.0 | current |
| [After a cold start, survivors with every write were said to lack the data](../bugs/cold-survivors-were-said-to-lack-the-data.md) | 0.6.0 | current |
| [Survivors with every write stayed down for an empty block](../bugs/an-empty-block-stopped-the-survivors.md) | 0.6.0 | current |
| [An accepted loss was reported as none](../bugs/an-accepted-loss-was-not-stated.md) | 0.6.0 | current |
| [A node that alone remembered its restoration was not heard](../bugs/a-restored-node-was-not-heard.md) | 0.6.0 | current |
| [A restored cluster could not recover at its first start](../bugs/a-restored-cluster-could-not-recover.md) | 0.6.0 | current |
| [A recovery that had been replaced waited for ever](../bugs/a-replaced-recovery-waited-for-ever.md) | 0.6.0 | current |
| [A removed stranger stopped the cluster](../bugs/a-removed-stranger-stopped-the-cluster.md) | 0.6.0 | current |
| [A process that was removed or replaced never objected](../bugs/a-removed-process-never-objected.md) | 0.6.0 | current |
| [The state that a recovery went on from stayed set aside](../bugs/a-recoverys-own-state-stayed-aside.md) | 0.6.0 | current |
| [Survivors could not step over a recovery's empty blocks](../bugs/a-recovery-stopped-the-step.md) | 0.6.0 | current |
| [A plain recovery passed over a node whose disk it kept shut](../bugs/a-recovery-passed-over-a-shut-disk.md) | 0.6.0 | current |
| [A recovery believed a majority that had been cut off](../bugs/a-recovery-believed-cut-off-members.md) | 0.6.0 | current |
| [After a raise, a returning node took the registry for rolled back](../bugs/a-raise-looked-like-a-rollback.md) | 0.6.0 | current |
| [A node without its disk's keys could not tell how far its log went](../bugs/a-node-without-keys-could-not-tell.md) | 0.6.0 | current |
| [A node that had heard old disks objected to the true ones](../bugs/a-node-objected-to-the-true-disks.md) | 0.6.0 | current |
| [A node's mark could not stand in for its log](../bugs/a-mark-was-too-weak-to-answer.md) | 0.6.0 | current |
| [An accepted loss did not list a generation whose seed it gave up](../bugs/a-lost-generation-was-not-listed.md) | 0.6.0 | current |
| [A recovery that lost nothing pinned a returning node's old state](../bugs/a-lossless-recovery-pinned-a-disk.md) | 0.6.0 | current |
| [A former member held up a plain recovery](../bugs/a-former-member-held-up-a-recovery.md) | 0.6.0 | current |
| [One wrong bit made a replica's log count as empty](../bugs/a-damaged-note-stopped-a-cold-start.md) | 0.6.0 | current |
| [A cold start dropped a write that members had stored](../bugs/a-cold-start-dropped-a-stored-write.md) | 0.6.0 | current |
| [Two foundings began the same era](../bugs/two-foundings-of-one-era.md) | 0.5.0 | current |
| [`status` said both to keep a stranger's disk and to move it away](../bugs/status-said-to-move-the-last-disk-away.md) | 0.5.0 | current |
| [`recover` stopped waiting just as the recovery was about to go on](../bugs/recover-gave-up-a-moment-too-soon.md) | 0.5.0 | current |
| [A rolling change of volumes emptied the whole registry](../bugs/ready-on-the-former-volume.md) | 0.5.0 | current |
| [Old disks silenced a restored node for good](../bugs/old-disks-silenced-a-restored-node.md) | 0.5.0 | current |
| [Keeping a stranger never ended, if a release had been revoked](../bugs/keeping-a-stranger-never-ended.md) | 0.5.0 | current |
| [The status offered nodes that `--keep` then refused](../bugs/keep-was-offered-nodes-that-it-refused.md) | 0.5.0 | current |
| [`--keep` was offered a node that its own history had revoked](../bugs/keep-was-offered-a-revoked-stranger.md) | 0.5.0 | current |
| [`--keep` was offered only a node that settled nothing](../bugs/keep-offered-only-a-node-that-settled-nothing.md) | 0.5.0 | current |
| [A node had an era's blocks, and nothing to say which founding began it](../bugs/blocks-without-their-founding.md) | 0.5.0 | current |
| [An idle joiner kept the last disk waiting for 30 s](../bugs/an-idle-joiner-kept-the-last-disk-waiting.md) | 0.5.0 | current |
| [A stopped objector made the shown loss total](../bugs/a-stopped-objector-made-the-loss-total.md) | 0.5.0 | current |
| [A restored node had no say in a recovery](../bugs/a-restored-node-had-no-say.md) | 0.5.0 | current |
| [A restarted node did not save orders while no block was stored](../bugs/a-restarted-node-did-not-save-an-order.md) | 0.5.0 | current |
| [A recovery said to start nodes that already ran](../bugs/a-recovery-waits-for-nodes-that-run.md) | 0.5.0 | current |
| [A recovery passed over a whole node's writes](../bugs/a-recovery-passed-over-a-nodes-writes.md) | 0.5.0 | current |
| [A recovery left a disk shut that it could have opened](../bugs/a-recovery-left-a-disk-shut.md) | 0.5.0 | current |
| [A recovery went on from a majority that never heard of its removal](../bugs/a-recovery-from-a-majority-that-was-removed.md) | 0.5.0 | current |
| [A recovery asked for the signatures of admins whom its registry refused](../bugs/a-recovery-asked-for-admins-whom-it-refused.md) | 0.5.0 | current |
| [A recovery asked leave to drop writes that were never anchored](../bugs/a-loss-was-asked-for-unanchored-writes.md) | 0.5.0 | current |
| [A failover passed for a fork](../bugs/a-failover-passed-for-a-fork.md) | 0.5.0 | current |
| [A recovery dropped revocations along with their history](../bugs/a-dropped-historys-revocations.md) | 0.5.0 | current |
| [A recovery went on without a node that it had itself turned away](../bugs/witnesses-that-cannot-speak.md) | 0.4.0 | current |
| [A withdrawn recovery was carried out, and lost a write](../bugs/withdrawn-recovery.md) | 0.4.0 | current |
| [Two recoveries gave out the same versions, or falling ones](../bugs/two-recoveries-one-era.md) | 0.4.0 | current |
| [Replicas diverged after two cold starts from the same disks](../bugs/two-groups-of-one-number.md) | 0.4.0 | current |
| [Nodes refused the registry's true disks](../bugs/true-disks-were-not-believed.md) | 0.4.0 | current |
| [Nodes with torn logs waited for a block that needed their acks](../bugs/torn-logs-wait-for-a-block.md) | 0.4.0 | current |
| [The last acknowledged write went when the registry went back a moment](../bugs/the-last-write-before-a-power-loss.md) | 0.4.0 | current |
| [A recovery lost more than it showed, or asked where nothing was lost](../bugs/shown-loss-untrue.md) | 0.4.0 | current |
| [A registry that went back overtook the true one](../bugs/rolled-back-registry-overtakes.md) | 0.4.0 | current |
| [Two histories with an `admin set` each leave no way on](../bugs/rival-admins-left-no-way-on.md) | 0.4.0 | current |
| [`node restore` did not bring a node back after `admin set`](../bugs/restored-node-stays-out.md) | 0.4.0 | current |
| [A node that was restored during a recovery did not come back](../bugs/restored-during-a-recovery.md) | 0.4.0 | current |
| [Before format 3, empty replicas did not know one that had been replaced](../bugs/replaced-replica-before-format-3.md) | 0.4.0 | replaced by [Serving only formats 6 and 7](../serving-only-formats-6-and-7.md) |
| [`recover` counted nodes that could not know, and missed some that did](../bugs/recover-took-any-witness.md) | 0.4.0 | current |
| [Old registry disks gave old orders again](../bugs/old-disks-gave-old-orders-again.md) | 0.4.0 | current |
| [`status` advised a loss on one node's word](../bugs/loss-advised-on-one-word.md) | 0.4.0 | current |
| [A disk got keys that no saved view led to](../bugs/keys-that-no-view-led-to.md) | 0.4.0 | current |
| [A node wrote under keys that the cluster had given up](../bugs/keys-of-an-unchecked-registry.md) | 0.4.0 | current |
| [Admins whose `admin set` was given up can still order a recovery](../bugs/given-up-admins-can-recover.md) | 0.4.0 | current |
| [A recovery kept the wrong orders](../bugs/former-admin-outlasts-recovery.md) | 0.4.0 | current |
| [New admins can't revoke on a registry that has forgotten them](../bugs/forgotten-admins-could-not-revoke.md) | 0.4.0 | current |
| [Two recoveries gave out one era](../bugs/era-given-out-twice.md) | 0.4.0 | current |
| [Empty replicas knew only the first machines and the first admins](../bugs/empty-replicas-ignored-their-folders.md) | 0.4.0 | current |
| [A registry from before the raise was deaf to an objection](../bugs/deaf-from-before-the-raise.md) | 0.4.0 | replaced by [Serving only formats 6 and 7](../serving-only-formats-6-and-7.md) |
| [A recovery went by the clocks of dead processes](../bugs/dead-processes-kept-a-wrong-time.md) | 0.4.0 | current |
| [An earlier `recover` took the place of a later one](../bugs/an-earlier-recovery-overtook-a-later.md) | 0.4.0 | current |
| [A recovery adopted two views in turn for ever](../bugs/adoptions-without-end.md) | 0.4.0 | current |
| [A recovery that only waited let another history's admins rule](../bugs/a-waiting-recovery-gave-another-history-the-rule.md) | 0.4.0 | current |
| [An admin's slow clock could make a recovery needed twice](../bugs/a-slow-admin-numbered-the-group.md) | 0.4.0 | current |
| [A second recovery hid the first one's loss from a running client](../bugs/a-second-recovery-hid-the-firsts-loss.md) | 0.4.0 | current |
| [A seed that a recovery had given up lived on in one node's memory](../bugs/a-lost-seed-lived-on-in-memory.md) | 0.4.0 | current |
| [A replacement that a recovery had lost looked done](../bugs/a-lost-replacement-looked-done.md) | 0.4.0 | current |
| [An `admin set` that a recovery had lost could not be repeated](../bugs/a-lost-admin-set-could-not-be-repeated.md) | 0.4.0 | current |
| [An accepted loss covered writes that were acknowledged afterwards](../bugs/a-loss-covered-later-writes.md) | 0.4.0 | current |
| [A recovery dropped a revocation that a node showed](../bugs/a-later-revocation-of-a-probation.md) | 0.4.0 | current |
| [A node that missed a recovery gave up its writes unasked](../bugs/a-late-node-gave-up-unasked.md) | 0.4.0 | current |
| [A plain recovery dropped writes that only a joiner had](../bugs/a-joiners-writes-were-dropped.md) | 0.4.0 | current |
| [A node that had only glimpsed old disks brought a given-up admin back](../bugs/a-glimpse-of-old-disks-revived-an-admin.md) | 0.4.0 | current |
| [A guard that was given up barred every later replica](../bugs/a-given-up-guard-barred-new-replicas.md) | 0.4.0 | current |
| [A replica with a disk from an abandoned recovery never voted again](../bugs/a-disk-from-an-abandoned-recovery.md) | 0.4.0 | current |
| [A cold start gave up on each log before it had arrived](../bugs/a-cold-start-gave-up-on-each-log.md) | 0.4.0 | current |
| [A node with only a claim held up a recovery for ever](../bugs/a-claim-held-up-a-recovery.md) | 0.4.0 | current |
