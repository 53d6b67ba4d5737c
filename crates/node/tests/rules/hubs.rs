//! A far region's first relay counts acks for itself.

use std::sync::Arc;

use kedge_core::{
    log::{Block, Head, Header},
    session::ToNode,
    view::{Change, Slot},
    write::{Outcome, Receipt},
};
use kedge_node::{Message, Route, Spread};

use kedge_testkit::script::*;

#[test]
fn a_hub_tells_its_region_of_a_block_once_it_is_anchored_and_on_a_majority() {
    let (mut script, block) = hub_with_a_carried_block();
    assert!(!has_told(&script, &block), "its own ack is no majority");
    hear_home_ack(&mut script, block.head());
    assert!(has_told(&script, &block));
}

#[test]
fn a_hub_counts_no_ack_for_another_block_of_that_height() {
    let (mut script, block) = hub_with_a_carried_block();
    let rival = child_of(&Header {
        term: 9,
        ..block.header().clone()
    });
    hear_home_ack(
        &mut script,
        Head {
            height: block.head().height,
            ..rival.head()
        },
    );
    assert!(!has_told(&script, &block));
}

/// The node has stored it, and [`OTHER`], which is below the node, has not.
fn hub_with_a_carried_block() -> (Script, Block) {
    let mut script = Script::serving();
    let slot = Slot {
        region: "far".into(),
        ..Slot::clone(&script.view.slots[&SEQUENCER])
    };
    script.change(Change::Slot(SEQUENCER, Arc::new(slot)));
    script.confirm();
    let receipt = Receipt {
        ticket: 0,
        write: [0; 16],
        request: [0; 16],
        outcome: Outcome::IdTooOld,
    };
    let block = Block::new(
        child_of(&script.header).header().clone(),
        Vec::new(),
        vec![receipt],
    );
    let route = Route {
        below: [OTHER].into_iter().collect(),
        prompt: [ME, OTHER].into_iter().collect(),
        ..Route::default()
    };
    let news = Spread {
        route,
        ..script.news_of(&block)
    };
    script.hear(script.process(SEQUENCER), Message::Spread(news));
    script.carry(&block);
    script.tell(ToNode::Notice(script.stamp));
    (script, block)
}

fn hear_home_ack(script: &mut Script, head: Head) {
    let Message::Acks { term, groups } = script.ack_of(SEQUENCER, head) else {
        unreachable!()
    };
    script.hear(
        script.process(SEQUENCER),
        Message::HomeAcks { term, groups },
    );
}

fn has_told(script: &Script, block: &Block) -> bool {
    script.sent().any(|(_, message)| {
        matches!(message, Message::Spread(it) if it.anchored == block.head() && it.stored == block.head().height)
    })
}
