# Mending 0.6.0: what is fixed, what is open, and what to take first

Models tested 0.6.0 and left ten cases on cold starts and wrong answers, with 23 prototype patches. Each fixed bug has its file in `bugs/`. This page has what belongs to no one bug.

## The cases
Eight pass, on a development build from before the last mends. Two stop in their set-up, and a reviewing model found their replacements as strict:

| Case | Why its set-up stops | The project keeps |
|---|---|---|
| `recover-revives-an-ended-secret` | No cluster reads while it can't write any more | Two tests in `recover/cold_starts.rs`, one with a real 0.6.0 |
| `old-agents-delete-leaves-versions` | A new cluster gives an agent of 0.5.0 nothing | `front/tests/rules/old_clients.rs` |

Three kinds of older case need changing. Those that remove two of three members need `--accept-loss`. Those that revoke names which they never issued need `KEDGE_ISSUED_ELSEWHERE=1`. Those that offer a bare `kedge/1` pass for old clients. The older cases were not run.

## The prototypes were leads
Most needed more than a review. The restore's patch missed mappings, keepers and generations. The audit's left a host with a replica free to hide reads. The held order's missed orders that name no recovery. The late attempt's let one in after a replay. Two changed frozen formats.

## Testers
| Tester of | Finds | New since 0.6.0 | Mended |
|---|---:|---:|---:|
| Proofs, recoveries and clocks | 5 | At least 2 | 5 |
| Reads, restores, the agent and leases | 4 | At least 2 | 4 |
| Cold starts and migrations | 2 lost writes | 0 | 2 |

The last ran 246 cold starts under load, with about 87,000 acknowledged writes, and 25 migrations with kills, and saw nothing else wrong. It did not try full disks, slow syncs or the loss of unsynced writes. No tester has seen any of the mends.

## What was open after those
[The next page](toward-0.7.0.md) has what is open now.

1. Mended: [a recovery preferred a partial copy](bugs/a-recovery-prefers-a-partial-copy.md). Its review found [one more loss](bugs/a-dropped-write-outranked-the-next-term.md).
2. Mended: [a member whose log could not be read](bugs/an-unreadable-log-was-given-up.md).
3. Mended: [an emptied disk spoke for a process that had run on](bugs/an-emptied-disk-disproved-a-tail.md).
4. Mended: [a holder that had restarted held up every term](bugs/a-restarted-holder-held-up-the-excuse.md).
5. Mended: [a lower minimum that a recovery adopted](bugs/a-recovery-adopted-a-lower-minimum.md).
6. Of the rejected proofs, [heirs](bugs/a-line-travelled-without-its-receipt.md) and [the forgotten root](bugs/a-forgotten-root-takes-audit-records.md) are mended. [The second restore](bugs/a-restore-asked-only-one-note.md) and [the import](bugs/keys-that-0.5.0-destroyed.md) are narrowed, and a second model accepted the proofs of what is left. [A former replica's proof](signed-evidence.md) is open.
7. [The long runs](long-runs-before-0.7.0.md) fell short, and have none of the last changes to cold starts and recoveries. On a3a0cd35 they reached 4,000 disasters and 12,000 ordinary seeds. Seed 2112515 failed as 2101232 did. Both pass on 93fa545f, where they may have been dealt anew.

## Changed checks
One model that wrote none of the changes read most of them, and another the last few. They found four that were weaker. The oracle's unseen drops and the migration's kills are restored. These were not, or were not read:

| Check | What changed |
|---|---|
| `a_client_stays_out_although_no_view_is_left…` | Restored. Its plain recovery rightly waits, so the node gets its view back. The recovery then ends, and the assertions are those of 0.6.0. A unit test has the case in which no view returns |
| Which disasters have the standing excuse | One in three, not two. That turned it round for every seed, where a third would have done |
| `has_the_bulk` in `recover/cold_starts.rs` | It took a refusal for a lost write, and failed in 2 of 70 repeats. In the one log that was read, the tail had landed, and service then lapsed twice on the link of 1 Mbit/s. It now waits for a definite answer, and passed 60 of 60. The refusal itself was not seen. A second model found it as strict about the loss, since no tail applies after the first anchor. But it no longer demanded a read straight after the first write. The test without narrow links does again. The other still waits, since the lapse is a known issue |
| `it_drops_a_block_of_a_term_that_began_after…` | The node no longer writes on probation, so it gets that block from another sequencer. Nobody else has checked this |
| `a_member_that_cannot_read_its_log_answers…` | It demanded reads beside an unreadable log, which was [the bug](bugs/an-unreadable-log-was-given-up.md). It now demands derives, and no reads. Nobody else has checked this |

The 103 mutations that are new or changed were all caught. Seven had kept the mutated copy from compiling, which `run.py check` does not notice. Of the older ones, only a few small shares were run.

## Costs
Nothing was timed against 0.6.0. Reads now wait for the audit trail's anchor, and after a cold start for a first anchor if a member is absent. Each is a known issue where it stops reads.
