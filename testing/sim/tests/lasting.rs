//! Runs seeds whose faults are never undone.

use std::collections::BTreeSet;

use kedge_sim::{lasting, run_many};

#[test]
fn enough_servers_serve_whatever_stays_wrong_with_the_rest() {
    let (mut seen, mut mended) = (BTreeSet::new(), 0);
    run_many(lasting::run, 0..100, 4, |report| {
        assert_eq!(report.violation, None, "seed {}", report.seed);
        mended += u32::from((report.counts).contains_key("mended since the members had changed"));
        seen.extend(report.counts.into_keys());
    });
    let kinds = |prefix| seen.iter().filter(|it| it.starts_with(prefix)).count();
    let all = ["plot", "harm", "exit", "a witness"].map(kinds);
    assert_eq!(all, [4, 16, 3, 1], "{seen:#?}");
    assert!(mended <= 15, "{mended} seeds needed one more member");
}

/// See journal/bugs/a-stopped-clock-vouched-for-an-old-anchor.md. A rule test holds that rule too, if this seed moves.
#[test]
fn a_peer_whose_clock_stands_still_prolongs_no_proof_of_a_majority() {
    assert_eq!(lasting::run(106_326).violation, None);
}

/// See journal/bugs/a-joiner-hid-that-it-withheld-acks.md. A rule test holds that rule too, if this seed moves.
#[test]
fn a_joiner_that_withholds_its_acks_keeps_no_dead_member_from_being_dropped() {
    assert_eq!(lasting::run(102_171).violation, None);
}
