//! The dates of writes, across a change of sequencer.

use kedge_core::{
    audit::{Verb, WriteRecord},
    log::{Block, Notes},
    write::{Action, Condition, Write},
};
use kedge_testkit::script::*;

use crate::lifetimes::Scene;

fn date_ms(scene: &mut Scene) -> u64 {
    scene.write(Write::new("a", Action::put("value"), Condition::Always));
    let blocks = scene.script.sent().filter_map(|(_, it)| match it {
        kedge_node::Message::Spread(spread) => spread.block.as_ref(),
        _ => None,
    });
    let records = blocks.flat_map(|it| WriteRecord::all(it.audit()));
    records.map(|it| it.time_ms).last().unwrap()
}

/// How much later than a write of this node's own is its next, after another sequencer's whose time was ahead.
fn rise_after_a_term_ahead_by(ahead_ms: u64) -> u64 {
    let mut scene = Scene::new();
    let (first_ms, mut audit) = (date_ms(&mut scene), Vec::new());
    let record = WriteRecord {
        time_ms: first_ms + ahead_ms,
        app: "pay",
        instance: "web",
        verb: Verb::Put,
        name: "b",
        version: 0,
    };
    record.append_to(&mut audit);
    let script = &mut scene.script;
    script.begin_term(OTHER);
    let mut header = child_of(&script.header).header().clone();
    header.term = script.stamp.term;
    let notes = Notes {
        audit: audit.into(),
        ..Notes::default()
    };
    let block = Block::of(header, &[], notes);
    script.spread(&block);
    script.anchor(&block);
    script.begin_term(ME);
    script.outputs.clear();
    date_ms(&mut scene) - first_ms
}

#[test]
fn a_new_sequencer_dates_no_write_before_the_last_unless_the_time_was_corrected() {
    assert!(rise_after_a_term_ahead_by(2800) >= 2800);
    assert!(rise_after_a_term_ahead_by(60_000) < 2800);
}

#[test]
fn a_write_is_dated_by_its_hosts_clock_if_cluster_time_allows_that_and_otherwise_early() {
    let ahead_of_cluster_time_ms = |host_ms: i64| {
        let mut scene = Scene::new();
        let time_ms = scene.script.stamp.time_ms;
        scene.script.unix_ms = time_ms.strict_add_signed(host_ms);
        date_ms(&mut scene) - time_ms
    };
    assert_eq!(
        [300, 600, 1200].map(ahead_of_cluster_time_ms),
        [300, 600, 1200]
    );
    for wrong_ms in [-60_000, -200, 3000, 60_000] {
        assert!(ahead_of_cluster_time_ms(wrong_ms) < 300, "{wrong_ms}");
    }
}
