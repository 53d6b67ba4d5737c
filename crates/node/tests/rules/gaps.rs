//! Whom a node asks for blocks that the tree did not bring.

use std::collections::BTreeMap;

use kedge_core::{
    ids::IncarnationId,
    log::{Block, Digest, Header, Notes},
    session::ToNode,
    status::Refusal,
    view::{Change, Slot, SlotState},
};
use kedge_node::{Answer, Ask, Message, Output};

use kedge_testkit::{script::*, store};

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

#[test]
fn a_block_that_peers_lacked_and_the_tree_brought_leaves_no_data_missing() {
    let mut script = Script::serving();
    script.anchor(&block(Header {
        height: 100,
        digest: Digest([7; 16]),
        ..script.header.clone()
    }));
    let answer_for_blocks = |script: &mut Script, answer| {
        script.confirm();
        let mut questions = std::iter::repeat_with(|| script.await_question()).take(10);
        let (peer, id, _) = questions
            .find(|it| matches!(it.2, Ask::Blocks { .. }))
            .unwrap();
        script.hear(peer, Message::Answer { id, answer });
    };
    let far = script.header.clone();
    answer_for_blocks(&mut script, Answer::CopyFrom(far));
    let next = child_of(&script.header);
    script.anchor(&next);
    answer_for_blocks(&mut script, Answer::Lacking);
    script.spread(&next);
    // The first piece of its copy is slow.
    for _ in 0..4 {
        script.pass(SECOND);
        script.confirm();
        assert_ne!(script.refusal(), Some(Refusal::DataMissing));
    }
}

#[test]
fn a_node_whose_disk_is_full_asks_for_no_blocks_until_it_has_room() {
    let (mut script, [_, second, third]) = missing_the_second();
    script.disk.set_full(true);
    script.spread(&child_of(third.header()));
    script.anchor(&second);
    script.confirm();
    script.outputs.clear();
    script.pass(3 * SECOND);
    assert!(
        !script
            .sent()
            .any(|(_, it)| matches!(it, Message::Ask { .. }))
    );
    script.disk.set_full(false);
    script.await_question();
}

/// Each peer's link takes 8 s for an answer, one after another.
#[test]
fn a_node_catches_up_over_a_link_that_is_slower_than_its_first_patience() {
    let mut script = Script::serving();
    let (first, mut chain) = (script.header.height, Vec::new());
    for _ in 0..5 {
        let notes = Notes {
            audit: vec![0; 1 << 20].into(),
            ..Notes::default()
        };
        chain.push(Block::of(
            child_of(&script.header).header().clone(),
            &[],
            notes,
        ));
        script.anchor(chain.last().unwrap());
    }
    script.confirm();
    let (mut free_at, mut underway) = (BTreeMap::new(), Vec::new());
    while !script.has_applied(&chain[4]) {
        assert!(script.now < 150 * SECOND, "it never catches up");
        for output in std::mem::take(&mut script.outputs) {
            if let Output::Peer { to, envelope, .. } = output
                && let Message::Ask { id, ask } = envelope.message
                && let Ask::Blocks { tip, .. } = ask
            {
                let at = free_at.entry(to).or_default();
                *at = script.now.max(*at) + 8 * SECOND;
                let block = &chain[(tip.height - first) as usize];
                underway.push((*at, to, blocks(&script, id, block)));
            }
        }
        script.pass(10 * MOMENT);
        let now = script.now;
        for (_, from, message) in underway.extract_if(.., |it| it.0 <= now) {
            script.hear(from, message);
        }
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

#[test]
fn one_late_answer_does_not_leave_a_node_waiting_for_a_source_that_has_died() {
    let mut script = Script::serving();
    let notes = Notes {
        audit: vec![0; 1 << 20].into(),
        ..Notes::default()
    };
    let first = Block::of(child_of(&script.header).header().clone(), &[], notes);
    script.anchor(&child_of(first.header()));
    let tell_prompt = |script: &mut Script, seats: &[_]| {
        let mut spread = script.news_of(&first);
        (spread.block, spread.route.prompt) = (None, seats.iter().copied().collect());
        script.hear(script.process(SEQUENCER), Message::Spread(spread));
    };
    tell_prompt(&mut script, &[SEQUENCER, OTHER]);
    let (source, id, _) = script.await_question();
    // The node was paused, and the answer waited for it.
    script.now += 100 * SECOND;
    script.hear(source, blocks(&script, id, &first));
    script.outputs.clear();
    tell_prompt(&mut script, &[]);
    script.confirm();
    script.await_question();
}

#[test]
fn a_far_joiner_that_alone_has_the_state_gets_the_next_questions_too() {
    let mut script = Script::serving();
    let joiner = Slot {
        state: SlotState::Joining,
        region: "far".parse().unwrap(),
        ..Slot::clone(&script.view.slots[&OTHER])
    };
    script.change(Change::Slot(OTHER, joiner.into()));
    let truth = store::history(3000, 1);
    let source = store::Node::with(1, &truth);
    let anchored = block(Header {
        height: 1000,
        digest: truth.header.digest,
        ..child_of(&script.header).header().clone()
    });
    script.anchor(&anchored);
    script.confirm();
    let (mut given, mut refused) = (0, 0);
    while given < 10 {
        assert!(script.now < 60 * SECOND, "the copy crawls");
        let Some(output) = script.outputs.pop() else {
            script.pass(MOMENT);
            continue;
        };
        let Output::Peer {
            to: peer, envelope, ..
        } = output
        else {
            continue;
        };
        let Message::Ask { id, ask } = envelope.message else {
            continue;
        };
        let answer = match ask {
            Ask::Piece { request, .. } if request.is_pooling() => Answer::Lacking,
            Ask::Piece { request, .. } if peer == script.process(OTHER) => {
                given += 1;
                Answer::Piece(source.answer(&request).unwrap().0)
            }
            Ask::Blocks { .. } => Answer::CopyFrom(anchored.header().clone()),
            _ => {
                refused += usize::from(given > 0);
                Answer::Lacking
            }
        };
        script.hear(peer, Message::Answer { id, answer });
    }
    assert!(refused < 5, "{refused}");
}

/// Whether the node goes on from this header, once no peer has answered for a while.
fn steps_to(script: &mut Script, last: &Block) -> bool {
    for _ in 0..10 {
        script.confirm();
        script.tell(ToNode::Idle(last.header().clone().into()));
    }
    let next = child_of(last.header());
    script.spread(&next);
    script.pass(SECOND);
    script.has_acked(&next)
}

#[test]
fn a_node_steps_only_to_an_anchored_header_of_its_own_state() {
    let steps = |more_versions, digest: Option<Digest>, is_anchored| {
        let mut script = Script::serving();
        let header = child_of(child_of(&script.header).header()).header().clone();
        let last = block(Header {
            version: header.version + more_versions,
            digest: digest.unwrap_or(header.digest),
            ..header
        });
        let other = child_of(last.header());
        script.anchor(if is_anchored { &last } else { &other });
        steps_to(&mut script, &last)
    };
    assert!(steps(0, None, true));
    assert!(!steps(2, None, true));
    assert!(!steps(0, Some(Digest([1; 16])), true));
    assert!(!steps(0, None, false));
}

#[test]
fn a_node_steps_over_a_recoverys_empty_blocks_unless_it_has_missed_a_write() {
    let steps = |missed_versions| {
        let mut script = Script::serving();
        let mut header = child_of(child_of(&script.header).header()).header().clone();
        header.version += missed_versions;
        script.anchor(&block(header.clone()));
        crate::aside::list_recovery(&mut script, header.height);
        script.replace(OTHER);
        let last = block(Header {
            version: script.view.first_version(),
            term: script.stamp.term,
            floor: script.view.epoch,
            ..child_of(&header).header().clone()
        });
        script.anchor(&last);
        steps_to(&mut script, &last)
    };
    assert!(steps(0) && !steps(2));
}

fn store_a_write(script: &mut Script) -> Block {
    let effects = store::history(1, 1).blocks[0].effects().to_vec();
    let header = Header {
        version: effects[0].version(),
        digest: secret().digest_key().record(effects[0].record().unwrap()),
        ..child_of(&script.header).header().clone()
    };
    let written = Block::new(header, effects, Vec::new());
    script.spread(&written);
    written
}

#[test]
fn a_stored_write_is_not_taken_for_anchored_by_a_later_terms_block_of_the_same_state() {
    let mut script = Script::serving();
    let written = store_a_write(&mut script);
    let again = Header {
        term: written.header().term + 1,
        ..written.header().clone()
    };
    script.stamp.term = again.term;
    let last = child_of(child_of(&again).header());
    script.anchor(&last);
    assert!(!steps_to(&mut script, &last) && !script.has_applied(&written));
}

#[test]
fn a_node_that_has_only_stored_the_last_write_applies_it_and_steps_on_durably() {
    let mut script = Script::serving();
    let written = store_a_write(&mut script);
    let last = child_of(child_of(written.header()).header());
    script.anchor(&last);
    assert!(steps_to(&mut script, &last) && script.has_applied(&written));

    script.disk.crash();
    script.reboot();
    for _ in 0..3 {
        script.confirm();
        script.commit();
    }
    script.confirm();
    assert_eq!(script.refusal(), None);
}
