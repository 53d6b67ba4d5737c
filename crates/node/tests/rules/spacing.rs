//! Each block costs every node a sync, so writes that could not be stored any sooner share one.

use std::{sync::Arc, time::Duration};

use kedge_core::{
    log::Block,
    view::{Change, Slot},
    write::{Action, Condition, Write},
};
use kedge_node::{Event, Request};

use kedge_testkit::script::*;

const MS: Duration = Duration::from_millis(1);

#[test]
fn within_a_region_writes_gather_until_the_last_block_is_stored() {
    let mut script = storing_in(MOMENT, "a");
    let first = write_after(&mut script, MS);
    for _ in 0..3 {
        assert_eq!(write_after(&mut script, 2 * MS).head(), first.head());
    }
    script.hear(script.process(OTHER), script.ack_of(OTHER, first.head()));
    let next = write_after(&mut script, Duration::ZERO);
    assert_eq!(next.header().parent, first.head().hash);
    assert!(next.entries().len() >= 3);
}

#[test]
fn a_block_that_is_late_holds_up_the_next_only_briefly() {
    for usual in [MOMENT, 10 * MOMENT] {
        let mut script = storing_in(usual, "a");
        let first = write_after(&mut script, MS);
        assert!(write_after(&mut script, 15 * MS).head() > first.head());
    }
}

#[test]
fn across_regions_a_block_does_not_wait_for_the_last() {
    let mut script = storing_in(MOMENT, "far");
    let first = write_after(&mut script, MS);
    assert!(write_after(&mut script, 2 * MS).head() > first.head());
}

/// A sequencer with nothing in flight, whose blocks have each taken this long to reach a majority.
fn storing_in(time: Duration, others_region: &str) -> Script {
    let mut script = Script::serving();
    let slot = Slot {
        region: others_region.into(),
        ..Slot::clone(&script.view.slots[&OTHER])
    };
    script.change(Change::Slot(OTHER, Arc::new(slot)));
    script.begin_term(ME);
    for _ in 0..50 {
        let block = write_after(&mut script, MS);
        script.now += time;
        script.hear(script.process(OTHER), script.ack_of(OTHER, block.head()));
        script.anchor(&script.last_block().unwrap());
        script.confirm();
    }
    script
}

/// Returns the newest block then.
fn write_after(script: &mut Script, pause: Duration) -> Block {
    script.now += pause;
    let write = Write::new("name", Action::put("value"), Condition::Always);
    script.handle(Event::Request(Request::Write {
        token: script.outputs.len() as u64 + script.now.as_micros() as u64,
        caller: Arc::new(caller()),
        floor: script.view.epoch,
        id: None,
        write: script.node.gate().take_write(write).unwrap(),
    }));
    script.last_block().unwrap()
}
