//! When reads wait for the registry to anchor the audit trail. The node's own clock hardly moves here.

use kedge_core::{
    audit::AuditHead,
    clock::Span,
    format::Format,
    ids::{Hash, Nonce},
    session::Confirmed,
};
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
