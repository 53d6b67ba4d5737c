# The audit trail

Part of [the journal](../README.md), newest first. `journal/index.py` writes this page.

## Decisions
| Entry | Release | Status |
|---|---|---|
| [Reads wait for the audit trail's anchor](../reads-wait-for-the-trails-anchor.md) | 0.7.0 | current |
| [A trail that outlasts an autoscaler](../a-trail-that-outlasts-an-autoscaler.md) | 0.7.0 | current |
| [An audit trail that its host can neither read nor cut](../audit-trail.md) | 0.1.0 | current |

## Bugs
| Entry | Release | Status |
|---|---|---|
| [Stewards fell behind, and stayed behind](../bugs/stewards-fell-behind.md) | 0.8.0 | current |
| [One trail reached further back, and `audit unused` believed it](../bugs/one-trail-reached-further-back.md) | 0.8.0 | current |
| [One forbidden name blamed the others](../bugs/one-forbidden-name-blamed-the-others.md) | 0.8.0 | current |
| [Logins lost their request id](../bugs/logins-lost-their-request-id.md) | 0.8.0 | current |
| [Every passing node sent its steward every write's record](../bugs/every-passing-node-sent-every-write.md) | 0.8.0 | current |
| [An overtaken answer dropped the trail's anchor](../bugs/an-overtaken-answer-dropped-the-anchor.md) | 0.8.0 | current |
| [An export went by its first look](../bugs/an-export-went-by-its-first-look.md) | 0.8.0 | current |
| [An export's work followed the cluster's whole past](../bugs/an-export-asked-for-every-key.md) | 0.8.0 | current |
| [An emptied registry forgot a revoked node's trail](../bugs/an-emptied-registry-forgot-a-revoked-trail.md) | 0.8.0 | current |
| [An emptied registry forgot a removed node's trail](../bugs/an-emptied-registry-forgot-a-removed-trail.md) | 0.8.0 | current |
| [A slow clock stopped the count of a trail's wait](../bugs/a-slow-clock-stopped-the-trails-count.md) | 0.8.0 | current |
| [A certificate that was refused in an opening had no record](../bugs/a-refused-opening-had-no-record.md) | 0.8.0 | current |
| [A leaver took its steward's old word](../bugs/a-leaver-took-its-stewards-word.md) | 0.8.0 | current |
| [A closed trail began another chain](../bugs/a-closed-trail-began-a-chain.md) | 0.8.0 | current |
| [What an export missed at the stewards](../bugs/what-an-export-missed-at-stewards.md) | 0.7.0 | current |
| [Admins who never took office got the audit trail's keys](../bugs/heirs-read-the-audit-trail-in-a-recovery.md) | 0.7.0 | current |
| [A node whose clock stood still hid its reads](../bugs/a-stopped-clock-hid-reads.md) | 0.7.0 | current |
| [A short boot served reads, and left no trace](../bugs/a-short-boot-left-no-trace.md) | 0.7.0 | current |
| [A node that could not serve blamed its audit trail](../bugs/a-node-that-could-not-serve-blamed-its-trail.md) | 0.7.0 | current |
| [A root that every server forgot took its audit records along](../bugs/a-forgotten-root-takes-audit-records.md) | 0.7.0 | current |
| [A node's first audit file passed for its newest](../bugs/a-first-file-passed-for-the-newest.md) | 0.7.0 | current |
| [`audit unused` called a trail whole although a node was killed](../bugs/unused-overlooked-a-killed-node.md) | 0.6.0 | current |
| [The first root opened later audit records](../bugs/the-first-root-opened-later-records.md) | 0.6.0 | current |
| [0.5.0 could not read 0.4.0's audit cursor](../bugs/an-upgrade-broke-the-audit-cursor.md) | 0.6.0 | replaced by [Serving only formats 6 and 7](../serving-only-formats-6-and-7.md) |
| [An export took a silent node's trail for absent](../bugs/an-export-did-not-say-who-was-silent.md) | 0.6.0 | current |
| [A host that stalled the sealer could hide any length of reads](../bugs/a-stalled-sealer-hid-reads.md) | 0.6.0 | current |
| [A planned stop on a full disk dropped audit records](../bugs/a-planned-stop-dropped-audit-records.md) | 0.6.0 | current |
| [A leaver's last reads vanished, or its old ones failed every export](../bugs/a-leavers-last-reads-vanished.md) | 0.6.0 | current |
| [A killed node's trail passed for whole](../bugs/a-killed-nodes-trail-passed-for-whole.md) | 0.6.0 | current |
| [A joiner's trail hid every earlier write from `audit export`](../bugs/a-joiner-hid-earlier-writes-from-the-export.md) | 0.6.0 | current |
| [Some denied requests left no record, or one without a name](../bugs/denials-without-a-record.md) | 0.5.0 | current |
| [One host could push every node's audit heads out of the registry](../bugs/one-host-evicts-audit-heads.md) | 0.4.0 | current |
| [Before the raise, a node stored audit records that the old release called damaged](../bugs/new-audit-record-before-raise.md) | 0.4.0 | replaced by [Serving only formats 6 and 7](../serving-only-formats-6-and-7.md) |
| [The audit export skipped records, and exited with 0](../bugs/export-skips.md) | 0.4.0 | current |
| [An export skipped for good the records that its node had kept](../bugs/export-skipped-what-was-kept.md) | 0.4.0 | current |
| [After 2,000 boots of a node, no export with a cursor got its trail](../bugs/export-died-after-a-crash-loop.md) | 0.4.0 | current |
| [An export called a stopped member's records lost](../bugs/export-cried-gap-for-a-stopped-member.md) | 0.4.0 | current |
| [A dismissed auditor's keys opened later records](../bugs/dismissed-auditor-reads-on.md) | 0.4.0 | current |
| [One bad sector hid the rest of an audit file](../bugs/bad-sector-hid-an-audit-file.md) | 0.4.0 | current |
| [A torn audit file failed every export](../bugs/a-torn-audit-file-fails-every-export.md) | 0.4.0 | current |
