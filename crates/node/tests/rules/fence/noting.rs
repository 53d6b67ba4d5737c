//! When a node's note moves.

use kedge_core::log::{Block, Header};
use kedge_testkit::script::*;

fn next_write(script: &Script) -> Block {
    block(Header {
        version: script.header.version + 1,
        term: script.stamp.term,
        floor: script.view.epoch,
        ..child_of(&script.header).header().clone()
    })
}

fn noted_version(script: &mut Script) -> Option<u64> {
    (script.node.take_reached()).map(|it| <[u64; 3]>::from(it)[1])
}

#[test]
fn it_follows_the_syncs_although_later_blocks_are_applied_during_each() {
    let mut script = Script::serving();
    script.held_syncs = Some(Vec::new());
    let mut noted = Vec::new();
    for _ in 0..5 {
        for _ in 0..2 {
            let block = next_write(&script);
            script.spread(&block);
            script.carry(&block);
            script.confirm();
        }
        script.finish_syncs();
        noted.extend(noted_version(&mut script));
    }
    assert!(
        noted.last() >= Some(&(script.header.version - 2)),
        "{noted:?}"
    );
}

#[test]
fn a_roll_call_does_not_take_a_stored_write_out_of_it() {
    let mut script = Script::serving();
    let block = next_write(&script);
    script.spread(&block);
    script.pass(SECOND);
    assert_eq!(noted_version(&mut script), Some(block.header().version));
    script.start_cold(1 << 24);
    script.stamp.sequencer = None;
    for _ in 0..3 {
        script.confirm();
        script.pass(SECOND);
    }
    assert_eq!(noted_version(&mut script), None);
}

#[test]
fn a_block_that_is_given_up_during_its_sync_is_not_acknowledged() {
    let mut script = Script::serving();
    script.held_syncs = Some(Vec::new());
    let dropped = next_write(&script);
    script.spread(&dropped);
    script.begin_term(SEQUENCER);
    let next = next_write(&script);
    script.spread(&next);
    for _ in 0..2 {
        script.finish_syncs();
        script.pass(10 * MOMENT);
    }
    assert!(script.has_acked(&next) && !script.has_acked(&dropped));
}
