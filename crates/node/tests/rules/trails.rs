//! When reads wait for the registry to anchor the audit trail. The node's own clock hardly moves here.

use kedge_core::{
    audit::AuditHead,
    clock::Span,
    format::Format,
    ids::{Hash, Nonce},
    session::{Confirm, Confirmed, Horizon, ToNode, ToRegistry},
};
use kedge_node::{Event, Output, Request};
use kedge_testkit::script::*;

fn head(chain: u8, batches: u64) -> AuditHead {
    AuditHead {
        chain: Nonce([chain; 16]),
        batches,
        records: batches,
        hash: Hash::default(),
    }
}

/// Answers a round, and says whether reads then wait.
fn waits_after(script: &mut Script, audit_head: Option<AuditHead>, now: Option<Span>) -> bool {
    let round = script.begin_round().id;
    script.answer(Confirmed {
        audit_head,
        now,
        ..script.confirmed(round)
    });
    script.node.gate().is_trail_unanchored()
}

#[test]
fn reads_wait_while_a_sealed_head_stays_unanchored() {
    let mut script = Script::serving();
    let waits = Vec::from_iter((1..=7).map(|second| {
        script.node.gate().set_audit_head(head(1, second));
        script.stamp.time_ms += 1000;
        waits_after(&mut script, Some(head(1, 1)), None)
    }));
    assert_eq!(waits, [false, false, false, false, false, false, true]);
    assert!(waits_after(&mut script, Some(head(2, 9)), None));
    assert!(!waits_after(&mut script, Some(head(1, 2)), None));
}

#[test]
fn a_log_that_stands_still_does_not_stop_the_count() {
    let mut script = Script::serving();
    script.node.gate().set_audit_head(head(1, 1));
    assert!(!waits_after(&mut script, None, None));
    let now_ms = script.stamp.time_ms + 5000;
    let now = Span {
        earliest_ms: now_ms,
        latest_ms: now_ms,
    };
    assert!(waits_after(&mut script, None, Some(now)));
}

#[test]
fn no_read_waits_for_what_was_sealed_during_an_outage_or_under_an_earlier_key() {
    let mut script = Script::serving();
    script.node.gate().set_audit_head(head(1, 9));
    script.stamp.time_ms += 60_000;
    assert!(!waits_after(&mut script, None, None));
    script.node.gate().set_audit_head(head(2, 1));
    assert!(!waits_after(&mut script, Some(head(2, 1)), None));
    script.stamp.time_ms += 60_000;
    assert!(!waits_after(&mut script, None, None));
}

#[test]
fn a_boot_serves_no_read_until_the_registry_has_its_chain() {
    for (format, waits) in [(Format::V6, false), (Format::V7, true)] {
        let mut script = Script::serving_at(format);
        script.reboot();
        script.node.gate().set_audit_head(head(1, 1));
        assert_eq!(waits_after(&mut script, None, None), waits);
        assert!(!waits_after(&mut script, Some(head(1, 1)), None));
    }
}

#[test]
fn a_node_reports_its_trail_by_cluster_time_too() {
    let mut script = Script::serving();
    let mut is_reported_after = |ms| {
        script.stamp.time_ms += ms;
        waits_after(&mut script, None, None);
        let confirm = script.begin_round();
        script.answer(script.confirmed(confirm.id));
        confirm.report.is_some()
    };
    assert_eq!(
        [1000, 0, 1000].map(&mut is_reported_after),
        [true, false, true]
    );
}

/// Its second head has waited this long, and the first is anchored.
fn after_waiting(ms: u64) -> Script {
    let mut script = Script::serving();
    script.node.gate().set_audit_head(head(1, 2));
    assert!(!waits_after(&mut script, Some(head(1, 1)), None));
    script.stamp.time_ms += ms;
    waits_after(&mut script, Some(head(1, 1)), None);
    script
}

/// With the slot to which each went.
fn reports(script: &Script) -> Vec<(u8, Confirm)> {
    let confirms = script.outputs.iter().filter_map(|it| match it {
        Output::Registry {
            slot,
            message: ToRegistry::Confirm(confirm),
        } => Some((*slot, confirm.clone())),
        _ => None,
    });
    confirms.filter(|it| it.1.report.is_some()).collect()
}

#[test]
fn an_answer_that_another_has_overtaken_still_names_the_anchor() {
    let mut script = after_waiting(5000);
    let round = script.begin_round().id;
    let mut waits_after = |audit_head, leap| {
        let mut confirmed = script.confirmed(round);
        confirmed.audit_head = audit_head;
        confirmed.stamp.epoch += leap;
        script.answer(confirmed);
        script.node.gate().is_trail_unanchored()
    };
    assert!(waits_after(None, 0));
    assert!(waits_after(Some(head(1, 2)), 1 << 30), "another history");
    assert!(!waits_after(Some(head(1, 2)), 0));
}

#[test]
fn a_replica_that_is_behind_takes_no_anchor_back() {
    let mut script = after_waiting(0);
    for named in [head(1, 2), head(1, 1), head(1, 1), head(1, 1)] {
        assert!(!waits_after(&mut script, Some(named), None));
        script.stamp.time_ms += 5000;
    }
}

#[test]
fn every_replica_gets_the_reports_well_before_reads_wait() {
    for (waited_ms, replicas) in [(1000, 1), (2000, 3)] {
        let mut script = after_waiting(waited_ms);
        script.now += SECOND / 4;
        script.begin_round();
        let reports = reports(&script);
        assert_eq!(reports.len(), replicas);
        // The first that went is no round, if there are several.
        script.answer(script.confirmed(reports[0].1.id));
        script.stamp.time_ms += 5000;
        assert!(!waits_after(&mut script, None, None));
    }
}

#[test]
fn a_replica_that_is_asked_for_a_derives_sake_gets_the_report_too() {
    let mut script = Script::serving();
    script.now += SECOND / 4;
    script.begin_round();
    let usual = reports(&script)[0].0;
    script.now += SECOND / 16;
    let (slot, message) = ((usual + 1) % 3, ToNode::Stands(0, Horizon::default()));
    script.handle(Event::Registry { slot, message });
    script.node.gate().set_audit_head(head(1, 1));
    script.outputs.clear();
    script.handle(Event::Request(Request::Stand { token: 1 }));
    script.pass(MOMENT);
    let slots = Vec::from_iter(reports(&script).iter().map(|it| it.0));
    assert_eq!(slots, [usual, slot]);
}

/// Of two replicas' clocks one is true. The other is slow, stands still far ahead, or changes sides.
#[test]
fn no_one_clock_stops_the_count_while_the_time_is_in_doubt() {
    let others: [fn(u64) -> u64; 3] = [|_| 0, |_| 60_000, |ms| if ms < 3000 { 7000 } else { 0 }];
    for other in others {
        let mut script = Script::serving();
        script.node.gate().set_audit_head(head(1, 1));
        let first_wait = (0..).step_by(250).take(60).find(|&ms| {
            let [true_ms, other_ms] = [ms, other(ms)].map(|it| script.stamp.time_ms + it);
            let now = Span {
                earliest_ms: true_ms.min(other_ms),
                latest_ms: true_ms.max(other_ms),
            };
            waits_after(&mut script, None, Some(now))
        });
        // Each leap of the other costs up to half a second, and a step.
        assert!(first_wait.is_some_and(|it| (4000..=5500).contains(&it)));
    }
}

#[test]
fn replicas_whose_readings_differ_a_little_do_not_hurry_the_count() {
    let mut script = after_waiting(0);
    for turn in 0..100 {
        let ms = script.stamp.time_ms + turn % 2 * 400;
        let now = Span {
            earliest_ms: ms,
            latest_ms: ms,
        };
        assert!(!waits_after(&mut script, None, Some(now)));
    }
}

#[test]
fn a_report_to_a_silent_replica_is_sent_again_with_the_next_round() {
    let mut script = Script::serving();
    script.now += SECOND / 4;
    let first = script.begin_round();
    let is_next = |it: &(u8, Confirm)| it.1.id == first.id + 1;
    script.pass(SECOND / 5);
    assert!(first.report.is_some() && reports(&script).iter().any(is_next));
}
