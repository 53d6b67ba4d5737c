//! Which blocks a node takes, acknowledges and applies.

use kedge_core::{
    ids::{IncarnationId, Nonce},
    log::{Block, Digest, Head, Header},
    session::ToNode,
    status::Refusal,
    view::Change,
};
use kedge_node::{Answer, Ask, Envelope, Event, Message, Output, Route, Spread};

use kedge_testkit::script::*;

#[test]
fn only_a_process_in_the_view_and_its_era_is_heard() {
    let mut script = Script::serving();
    let block = child_of(&script.header);
    script.anchor(&block);
    let news = Message::Spread(script.news_of(&block));

    script.hear(IncarnationId([9; 32]), news.clone());
    let envelope = Envelope {
        era: 1,
        ..script.envelope(news)
    };
    let from = script.process(SEQUENCER);
    script.handle(Event::Peer { from, envelope });
    assert!(!script.has_applied(&block));

    script.spread(&block);
    assert!(script.has_applied(&block));
}

#[test]
fn a_block_is_not_relayed_to_a_node_that_its_sender_knows_is_gone() {
    let mut script = Script::serving();
    let (block, gone) = (child_of(&script.header), script.process(OTHER));
    script.change(Change::Vacate(OTHER));
    script.hear(script.process(SEQUENCER), via_me(script.news_of(&block)));
    script.confirm();
    script.pass(SECOND);
    assert!(script.has_acked(&block));
    assert!(script.sent().all(|(to, _)| to != gone));
}

#[test]
fn a_carried_block_waits_for_the_view_of_its_floor() {
    let mut script = Script::serving();
    let block = block(Header {
        floor: script.view.epoch + 1,
        ..child_of(&script.header).header().clone()
    });
    let carried = ToNode::Carried(vec![secret().carry_key().seal(&block)]);
    script.replace(OTHER);
    script.carry(&block);
    script.tell(ToNode::Notice(script.stamp));
    script.tell(carried.clone());
    assert!(!script.has_applied(&block));

    script.confirm();
    script.tell(carried);
    assert!(script.has_applied(&block));
}

#[test]
fn a_rival_at_the_anchored_height_is_not_applied() {
    let mut script = Script::serving();
    let anchored = child_of(&script.header);
    let rival = block(Header {
        version: 1,
        ..anchored.header().clone()
    });
    script.spread(&rival);
    script.anchor(&anchored);
    script.confirm();
    assert!(!script.has_applied(&rival));

    script.spread(&anchored);
    assert!(script.has_applied(&anchored));
}

#[test]
fn a_block_past_a_gap_is_not_acknowledged() {
    let mut script = Script::serving();
    let first = child_of(&script.header);
    let second = child_of(first.header());
    script.spread(&second);
    script.pass(SECOND);
    assert!(!script.has_acked(&second));

    script.spread(&first);
    assert!(script.has_acked(&second));
}

#[test]
fn an_ack_waits_for_the_sync_that_covers_its_block() {
    let mut script = Script::serving();
    let first = child_of(&script.header);
    let second = child_of(first.header());
    script.held_syncs = Some(Vec::new());
    script.spread(&first);
    script.spread(&second);
    script.pass(SECOND);
    assert!(!script.has_acked(&first) && !script.has_acked(&second));

    script.finish_syncs();
    assert!(script.has_acked(&first) && !script.has_acked(&second));
    script.finish_syncs();
    assert!(script.has_acked(&second));
}

#[test]
fn a_failed_sync_earns_no_ack() {
    let mut script = Script::serving();
    let block = child_of(&script.header);
    script.disk.set_full(true);
    script.spread(&block);
    script.pass(SECOND);
    assert!(!script.has_acked(&block));

    script.disk.set_full(false);
    script.pass(SECOND);
    assert!(script.has_acked(&block));
}

#[test]
fn a_fenced_node_acknowledges_nothing() {
    let mut script = Script::serving();
    let block = child_of(&script.header);
    script.fence();
    script.spread(&block);
    script.pass(SECOND);
    assert!(!script.has_acked(&block));

    let attempt = Nonce::default();
    script.tell(ToNode::Unfence { attempt });
    script.spread(&block);
    assert!(script.has_acked(&block));
}

#[test]
fn a_copy_from_a_carried_head_acknowledges_nothing_until_a_majority_has_that_head() {
    let (mut script, skipped) = offered_a_copy(1);
    let next = child_of(skipped.header());
    script.spread(&next);
    script.pass(SECOND);
    assert!(!script.has_acked(&next));

    script.anchor(&skipped);
    script.spread(&next);
    assert!(script.has_acked(&next));
}

#[test]
fn no_copy_starts_while_a_majority_may_rest_on_this_nodes_acks() {
    assert_eq!(offered_a_copy(0).0.refusal(), None);
    assert_eq!(offered_a_copy(1).0.refusal(), Some(Refusal::Copying));
}

#[test]
fn a_new_term_lets_no_copy_start_while_a_majority_rests_on_this_node() {
    let mut script = Script::serving();
    script.begin_term(OTHER);
    assert_eq!(offer_a_copy(script, 0).0.refusal(), None);
}

#[test]
fn a_node_whose_blocks_lead_elsewhere_copies_however_high_they_go() {
    let mut script = Script::serving();
    let own = child_of(&script.header);
    let stored = block(Header {
        term: 2,
        digest: Digest([1; 16]),
        ..own.header().clone()
    });
    script.spread(&own);
    script.anchor(&stored);
    let carried = child_of(stored.header());
    script.carry(&carried);
    script.begin_term(OTHER);
    let offer = |script: &mut Script| {
        let (source, id, _) = script.await_question();
        let answer = Answer::CopyFrom(carried.header().clone());
        script.hear(source, Message::Answer { id, answer });
        script.refusal() == Some(Refusal::Copying)
    };
    assert!(!offer(&mut script), "it can't yet tell which is stored");
    script.spread(&carried);
    assert!(offer(&mut script));
}

#[test]
fn a_node_that_is_copying_offers_a_copy_only_to_an_empty_one() {
    for (height, is_offered) in [(1, false), (0, true)] {
        let (mut script, _) = offered_a_copy(1);
        let applied = Head {
            height,
            ..Header::genesis().head()
        };
        let (id, tip) = (7, applied);
        let ask = Ask::Blocks { applied, tip };
        script.hear(script.process(OTHER), Message::Ask { id, ask });
        script.confirm();
        let answer = script.sent().find_map(|(_, message)| match message {
            Message::Answer { answer, .. } => Some(answer),
            _ => None,
        });
        assert_eq!(matches!(answer.unwrap(), Answer::CopyFrom(_)), is_offered);
    }
}

#[test]
fn a_relay_drops_the_ack_of_a_process_that_is_replaced_while_it_is_held() {
    for is_replaced in [false, true] {
        let mut script = Script::serving();
        let (block, round) = (child_of(&script.header), script.await_round());
        script.held_syncs = Some(Vec::new());
        script.hear(script.process(SEQUENCER), via_me(script.news_of(&block)));
        script.hear(script.process(OTHER), script.ack_of(OTHER, block.head()));
        if is_replaced {
            script.replace(OTHER);
        }
        script.answer(script.confirmed(round));
        script.pass(SECOND);
        assert_eq!(script.has_passed_on_ack(OTHER, block.head()), !is_replaced);
    }
}

#[test]
fn a_parent_that_left_the_view_is_cut_off_and_sent_nothing() {
    let mut script = Script::serving();
    let parent = script.process(SEQUENCER);
    script.held_syncs = Some(Vec::new());
    script.spread(&child_of(&script.header));
    script.change(Change::Vacate(SEQUENCER));
    script.confirm();
    let cuts_off = |it: &Output| matches!(it, Output::Disconnect(id) if *id == parent);
    assert!(script.outputs.iter().any(cuts_off));

    script.outputs.clear();
    script.finish_syncs();
    script.pass(SECOND);
    assert!(script.sent().all(|(to, _)| to != parent));
}

#[test]
fn a_relay_that_is_behind_its_child_holds_back_only_that_ack() {
    let mut script = Script::serving();
    let first = child_of(&script.header);
    let second = child_of(first.header());
    script.held_syncs = Some(Vec::new());
    script.hear(script.process(SEQUENCER), via_me(script.news_of(&first)));
    script.hear(script.process(OTHER), script.ack_of(OTHER, second.head()));
    script.finish_syncs();
    script.pass(MOMENT);
    assert!(script.has_acked(&first) && !script.has_passed_on_ack(OTHER, second.head()));

    script.hear(script.process(SEQUENCER), via_me(script.news_of(&second)));
    script.pass(2 * MOMENT);
    assert!(script.has_passed_on_ack(OTHER, second.head()));
}

/// Makes the node the relay for [`OTHER`].
fn via_me(spread: Spread) -> Message {
    let route = Route {
        below: [OTHER].into_iter().collect(),
        prompt: [ME, OTHER].into_iter().collect(),
        ..Route::default()
    };
    Message::Spread(Spread { route, ..spread })
}

/// A peer offers its state at a carried head. A majority has stored `missed` blocks past the node's.
fn offered_a_copy(missed: u64) -> (Script, Block) {
    offer_a_copy(Script::serving(), missed)
}

pub fn offer_a_copy(mut script: Script, missed: u64) -> (Script, Block) {
    let carried = block(Header {
        height: script.header.height + 4,
        digest: Digest([1; 16]),
        ..script.header.clone()
    });
    script.stamp.stored += missed;
    script.carry(&carried);
    script.confirm();
    let (source, id, _) = script.await_question();
    let answer = Answer::CopyFrom(carried.header().clone());
    script.hear(source, Message::Answer { id, answer });
    (script, carried)
}

#[test]
fn a_fenced_node_keeps_the_tip_that_it_reported_when_it_hears_of_a_later_term() {
    let mut script = Script::serving();
    let block = child_of(&script.header);
    script.spread(&block);
    let tip = |script: &mut Script| script.fence().disk.unwrap().tip.unwrap().head();
    assert_eq!(tip(&mut script), block.head());
    script.stamp.term += 1;
    script.tell(ToNode::Notice(script.stamp));
    script.pass(SECOND);
    assert_eq!(tip(&mut script), block.head());
}

#[test]
fn only_a_checked_disk_acknowledges() {
    let mut script = Script::serving();
    script.reboot();
    // This round began before the store was open.
    script.answer(script.confirmed(1));
    let block = child_of(&script.header);
    script.spread(&block);
    script.pass(10 * MOMENT);
    assert!(!script.has_acked(&block));
    script.confirm();
    script.pass(10 * MOMENT);
    assert!(script.has_acked(&block));
}
