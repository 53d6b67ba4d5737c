//! Whom a node asks for blocks that the tree did not bring.

use kedge_core::{ids::IncarnationId, log::Block, status::Refusal};
use kedge_node::{Answer, Message};

use kedge_testkit::script::*;

#[test]
fn a_peer_that_is_further_behind_is_not_asked_for_ever() {
    let (mut script, [first, second, third]) = missing_the_second();
    let (behind, mut id, _) = script.await_question();
    for _ in 0..20 {
        let asked = answer(&mut script, behind, id, &first);
        id = asked.1;
        if asked.0 != behind {
            script.hear(asked.0, blocks(&script, id, &second));
            return assert!(script.has_acked(&third));
        }
    }
    panic!("the node asked only the peer that has nothing new");
}

#[test]
fn the_parent_that_showed_a_gap_is_asked_first() {
    let mut script = Script::serving();
    for _ in 0..10 {
        let missed = child_of(&script.header);
        let next = child_of(missed.header());
        script.spread(&next);
        let (peer, id, _) = script.await_question();
        assert_eq!(peer, script.process(SEQUENCER));
        script.hear(peer, blocks(&script, id, &missed));
        assert!(script.has_acked(&next));
        script.anchor(&next);
        script.confirm();
    }
}

#[test]
fn data_is_missing_only_if_it_is_anchored() {
    for is_anchored in [false, true] {
        let (mut script, [_, second, _]) = missing_the_second();
        if is_anchored {
            script.anchor(&second);
        }
        script.confirm();
        let until = script.clock().since_boot + 5 * SECOND;
        while script.clock().since_boot < until {
            let ((peer, id, _), answer) = (script.await_question(), Answer::Lacking);
            script.hear(peer, Message::Answer { id, answer });
        }
        let expected = is_anchored.then_some(Refusal::DataMissing);
        assert_eq!(script.refusal(), expected);
    }
}

fn missing_the_second() -> (Script, [Block; 3]) {
    let mut script = Script::serving();
    let first = child_of(&script.header);
    let second = child_of(first.header());
    let third = child_of(second.header());
    script.spread(&first);
    script.spread(&third);
    (script, [first, second, third])
}

fn blocks(script: &Script, id: u64, block: &Block) -> Message {
    let answer = Answer::Blocks {
        blocks: vec![block.clone()],
        anchored: script.stamp.head,
    };
    Message::Answer { id, answer }
}

/// Returns whom the node asks next, and the question's id.
fn answer(script: &mut Script, peer: IncarnationId, id: u64, with: &Block) -> (IncarnationId, u64) {
    script.outputs.clear();
    script.hear(peer, blocks(script, id, with));
    script.pass(SECOND / 3);
    let mut questions = script.sent().filter_map(|(to, message)| match message {
        Message::Ask { id, .. } => Some((to, *id)),
        _ => None,
    });
    questions.next().expect("the node stopped asking")
}
