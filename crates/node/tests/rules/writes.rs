//! A write's way: to the sequencer, into an anchor, and back as a result.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use kedge_core::{
    custody::CustodyChange,
    error::Code,
    format::Format,
    ids::{Hash, Nonce},
    log::{Block, Head, Header},
    policy::{Fate, PolicyChange},
    session::{ToNode, ToRegistry},
    status::Refusal,
    view::Change,
    witnesses::{Witness, Witnesses},
    write::{Action, Condition, Outcome, Receipt, Write, WriteId},
};
use kedge_node::{Ask, Event, Message, Output, Reply, Request};

use kedge_testkit::script::*;

#[test]
fn a_write_is_not_forwarded_under_a_view_older_than_its_floor() {
    let mut script = Script::serving();
    let has_forwarded = |script: &Script| {
        (script.sent()).any(|(_, message)| matches!(message, Message::Forward { .. }))
    };
    script.replace(OTHER);
    request_write(&mut script);
    script.pass(SECOND);
    assert!(!has_forwarded(&script));

    script.confirm();
    assert!(has_forwarded(&script));
}

#[test]
fn a_write_is_forwarded_again_only_after_a_new_confirm() {
    let mut script = Script::serving();
    let forwards = |script: &Script| {
        let is_forward = |(_, message): &(_, &Message)| matches!(message, Message::Forward { .. });
        script.sent().filter(is_forward).count()
    };
    request_write(&mut script);
    let early = script.await_round();
    script.pass(2 * SECOND);
    script.answer(script.confirmed(early));
    assert_eq!(forwards(&script), 1);

    script.confirm();
    assert_eq!(forwards(&script), 2);
}

#[test]
fn a_nodes_own_pause_is_not_held_against_the_sequencer() {
    let mut script = Script::serving();
    let suspects = |script: &Script| {
        (script.sent()).any(|(_, message)| matches!(message, Message::Suspect { .. }))
    };
    request_write(&mut script);
    script.now += SECOND;
    script.pass(SECOND / 2);
    assert!(!suspects(&script));
    script.pass(SECOND);
    assert!(suspects(&script));
}

#[test]
fn a_result_waits_for_its_anchor_although_a_majority_has_stored_it() {
    let (mut script, block) = written();
    script.hear(script.process(OTHER), script.ack_of(OTHER, block.head()));
    script.pass(SECOND);
    assert!(script.has_asked_to_anchor() && !has_result(&script));

    script.anchor(&block);
    script.confirm();
    assert!(has_result(&script));
}

/// An anchored write, whose mark this node's disk has yet to sync.
fn unmarked() -> Script {
    let (mut script, block) = written();
    script.hear(script.process(OTHER), script.ack_of(OTHER, block.head()));
    script.held_syncs = Some(Vec::new());
    script.anchor(&block);
    script.confirm();
    assert!(script.has_applied(&block) && !has_result(&script));
    script
}

#[test]
fn a_result_waits_until_the_disk_says_that_its_block_is_anchored() {
    let mut script = unmarked();
    script.pass(SECOND);
    assert!(!has_result(&script));
    (0..2).for_each(|_| script.finish_syncs());
    assert!(has_result(&script));
}

#[test]
fn a_hung_disk_holds_a_result_only_until_the_others_have_stored_a_later_block() {
    let mut script = unmarked();
    script.pass(SECOND / 2);
    assert!(!has_result(&script));
    script.anchor(&script.last_block().unwrap());
    script.confirm();
    assert!(has_result(&script));
}

#[test]
fn an_anchor_names_the_view_that_judged_its_block_and_not_the_newest() {
    let (mut script, block) = written();
    script.change_policy(PolicyChange::MinNodes(1));
    script.confirm();
    script.hear(script.process(OTHER), script.ack_of(OTHER, block.head()));
    script.pass(SECOND / 10);
    let floor = script.outputs.iter().find_map(|output| match output {
        Output::Registry {
            message: ToRegistry::Anchor(anchor),
            ..
        } if anchor.head == block.head() => Some(anchor.floor),
        _ => None,
    });
    assert_eq!(floor, Some(script.view.epoch - 1));
}

#[test]
fn an_apps_secrets_are_erased_once_it_is_destroyed_and_no_sooner() {
    let (mut script, _) = written();
    let doomed = Fate::Doomed {
        order: Hash::default(),
        from_ms: 0,
    };
    for (fate, erased) in [(doomed, false), (Fate::Destroyed, true)] {
        script.change_policy(PolicyChange::Fate(caller().app, fate));
        for _ in 0..5 {
            script.anchor(&script.last_block().unwrap());
            script.confirm();
            script.pass(SECOND / 5);
        }
        let header = script.last_block().unwrap().header().clone();
        assert_eq!(header.digest == Header::genesis().digest, erased);
    }
}

#[test]
fn a_lone_write_is_carried_before_anyone_has_stored_it() {
    let (mut script, block) = written();
    assert!(script.outputs.iter().any(|output| matches!(
        output,
        Output::Registry { message: ToRegistry::Carry { blocks, .. }, .. } if blocks.iter().any(|it| it.head == block.head())
    )));
    assert!(!script.has_asked_to_anchor());
}

/// They hear only of new versions, so a recovery would not wait for it, and this node would object afterwards.
#[test]
fn with_witnesses_a_refused_write_is_carried_only_before_one_that_applies() {
    for has_witnesses in [false, true] {
        let mut script = Script::serving();
        let witness = Witness {
            id: Default::default(),
            address: String::new(),
        };
        let witnesses = Witnesses {
            members: Vec::from_iter(has_witnesses.then_some(witness)),
            ..Witnesses::default()
        };
        script.change_policy(PolicyChange::Custody(CustodyChange::Witnesses(witnesses)));
        script.begin_term(ME);
        let is_carried = |script: &Script, block: &Block| {
            script.outputs.iter().any(|output| matches!(
                output,
                Output::Registry { message: ToRegistry::Carry { blocks, .. }, .. } if blocks.iter().any(|it| it.head == block.head())
            ))
        };
        let refused = Write::new("name", Action::put("value"), Condition::Version(7));
        let birth = script.stamp.head.height;
        request(&mut script, refused, 1, birth);
        script.pass(MOMENT);
        let block = script.last_block().unwrap();
        assert!(block.entries().len() == 0 && !block.is_empty());
        assert_eq!(is_carried(&script, &block), !has_witnesses);
        request_write(&mut script);
        script.pass(10 * MOMENT);
        assert!(is_carried(&script, &block));
    }
}

#[test]
fn others_are_told_of_an_anchor_before_the_sequencer_applies_its_block() {
    let (mut script, block) = written();
    script.hear(script.process(OTHER), script.ack_of(OTHER, block.head()));
    script.anchor(&block);
    script.confirm();
    let tells = |output: &Output| matches!(output, Output::Peer { envelope, .. } if matches!(&envelope.message, Message::Spread(it) if it.anchored == block.head()));
    let mut outputs = script.outputs.iter();
    assert!(outputs.any(tells));
    assert!(outputs.any(|it| matches!(it, Output::Flush)));
    assert!(outputs.any(|it| matches!(it, Output::Applied(it) if it.head() == block.head())));
}

#[test]
fn a_result_waits_for_a_majority_although_the_registry_carries_it() {
    let (mut script, block) = written();
    script.carry(&block);
    script.confirm();
    assert!(script.has_applied(&block) && !has_result(&script));

    script.anchor(&block);
    script.confirm();
    assert!(has_result(&script));
}

#[test]
fn an_ack_for_another_block_of_that_height_makes_no_quorum() {
    let (mut script, block) = written();
    let rival = Head {
        hash: Hash([9; 32]),
        ..block.head()
    };
    for (head, counts) in [(rival, false), (block.head(), true)] {
        script.hear(script.process(OTHER), script.ack_of(OTHER, head));
        assert_eq!(script.has_asked_to_anchor(), counts);
    }
}

#[test]
fn a_late_ack_from_a_seats_last_process_makes_no_quorum() {
    let (mut script, block) = written();
    let late = script.envelope(script.ack_of(OTHER, block.head()));
    script.replace(OTHER);
    script.confirm();
    script.handle(Event::Peer {
        from: script.process(SEQUENCER),
        envelope: late,
    });
    assert!(!script.has_asked_to_anchor());

    script.hear(script.process(OTHER), script.ack_of(OTHER, block.head()));
    assert!(script.has_asked_to_anchor());
}

#[test]
fn the_sequencer_forgets_the_ack_of_a_process_that_is_replaced() {
    for is_replaced in [false, true] {
        let mut script = Script::serving();
        script.held_syncs = Some(Vec::new());
        script.begin_term(ME);
        let head = script.last_block().unwrap().head();
        script.hear(script.process(OTHER), script.ack_of(OTHER, head));
        if is_replaced {
            script.replace(OTHER);
        }
        script.confirm();
        script.finish_syncs();
        script.finish_syncs();
        assert_eq!(script.has_asked_to_anchor(), !is_replaced);
    }
}

#[test]
fn a_term_starts_from_the_head_that_came_with_it() {
    let mut script = Script::serving();
    let base = child_of(&script.header);
    script.carry(&base);
    script.begin_term(ME);
    script.pass(SECOND);
    assert!(script.last_block().is_none());

    script.tell(ToNode::Carried(vec![secret().carry_key().seal(&base)]));
    assert_eq!(
        script.last_block().unwrap().header().parent,
        base.head().hash
    );
}

#[test]
fn a_term_that_was_given_up_is_not_started_again() {
    let mut script = Script::sequencing();
    let (term, writes) = (script.stamp.term + 1, Vec::new());
    script.hear(script.process(OTHER), Message::Forward { term, writes });
    script.confirm();
    assert_eq!(script.node.gate().counters.terms_sequenced.load(Relaxed), 1);
}

#[test]
fn a_term_starts_only_with_the_view_that_came_with_it() {
    let mut script = Script::serving();
    script.replace(OTHER);
    (script.stamp.term, script.stamp.sequencer) = (2, Some(script.process(ME)));
    script.tell(ToNode::Notice(script.stamp));
    script.pass(SECOND);
    assert!(script.last_block().is_none());

    script.confirm();
    assert!(script.last_block().is_some());
}

#[test]
fn an_id_is_not_called_too_old_once_it_has_gone_to_a_later_term() {
    let receipt = Receipt {
        outcome: Outcome::IdTooOld,
        ..written().1.receipts()[0]
    };
    for has_moved_on in [false, true] {
        // Scripts draw the same numbers, so this write has that ticket.
        let mut script = Script::serving();
        request_write(&mut script);
        let header = child_of(&script.header).header().clone();
        let block = Block::new(header, Vec::new(), vec![receipt]);
        script.anchor(&block);
        if has_moved_on {
            script.begin_term(OTHER);
        }
        script.spread(&block);
        assert!(script.has_applied(&block));
        assert_eq!(has_result(&script), !has_moved_on);
    }
}

/// As after a recovery that has gone back: the client has seen a higher block than there now is.
#[test]
fn an_id_born_above_the_head_is_not_applied_twice_nor_given_up() {
    let mut script = Script::sequencing();
    let birth = script.stamp.head.height + 100;
    let (mut effects, mut codes) = (0, Vec::new());
    for _ in 0..2 {
        script.outputs.clear();
        request_write_born(&mut script, "name", 0, birth);
        script.pass(MOMENT);
        let block = script.last_block().unwrap();
        effects += block.effects().len();
        script.anchor(&block);
        script.confirm();
        codes.extend(script.replies().filter_map(|reply| match reply {
            Reply::Written { result, .. } => Some(result.clone().map_err(|error| error.code)),
            _ => None,
        }));

        // The next process has no receipt from before its start.
        script.pass(SECOND);
        script.reboot();
        for _ in 0..3 {
            script.confirm();
        }
        script.begin_term(ME);
        script.anchor(&script.last_block().unwrap());
        script.confirm();
    }
    assert_eq!(effects, 0);
    assert_eq!(codes, [Err(Code::OutcomeUnknown); 2]);
}

#[test]
fn the_end_of_an_early_refusal_does_not_take_a_later_receipt_along() {
    let mut script = Script::sequencing();
    let birth = script.stamp.head.height + 100;
    let mut outcomes = Vec::new();
    for blocks in [150, 200, 0] {
        request_write_born(&mut script, "name", 0, birth);
        script.pass(MOMENT);
        outcomes.push(script.last_block().unwrap().receipts()[0].outcome);
        let height = script.stamp.head.height + blocks;
        while script.stamp.head.height < height {
            script.anchor(&script.last_block().unwrap());
            script.confirm();
        }
    }
    let done = Outcome::Done {
        version: script.header.version,
    };
    assert_eq!(outcomes, [Outcome::IdTooOld, done, done]);
}

#[test]
fn a_node_serves_but_does_not_sequence_while_it_fetches_a_damaged_value() {
    let (mut script, block) = written();
    script.anchor(&block);
    script.confirm();
    zero_the_log(&mut script);
    let gate = script.node.gate();
    assert!(gate.counters.damage_found.load(Relaxed) > 0);
    let asks_for_it = |(_, message): (_, &Message)| matches!(message, Message::Ask { ask, .. } if matches!(ask, Ask::Piece { .. }));
    assert!(script.sent().any(asks_for_it));
    assert_eq!(script.refusal(), None);

    script.outputs.clear();
    script.begin_term(ME);
    script.pass(SECOND);
    assert!(script.last_block().is_none());
}

#[test]
fn a_node_with_many_damaged_values_refuses() {
    let mut script = Script::sequencing();
    (0..300).for_each(|number| request_write_of(&mut script, &number.to_string(), number));
    script.pass(MOMENT);
    script.anchor(&script.last_block().unwrap());
    script.confirm();
    zero_the_log(&mut script);
    assert_eq!(script.refusal(), Some(Refusal::Copying));
}

#[test]
fn a_retry_is_known_although_the_format_has_risen() {
    let mut script = Script::serving_at(Format::OLDEST);
    script.begin_term(ME);
    let blocks = [Format::OLDEST, Format::NEWEST].map(|format| {
        script.change(Change::Format(format));
        script.confirm();
        request_write(&mut script);
        script.pass(MOMENT);
        script.last_block().unwrap()
    });
    assert_eq!(blocks.each_ref().map(|it| it.effects().len()), [1, 0]);
    let version = blocks[0].effects()[0].version();
    assert_eq!(
        blocks.map(|it| it.receipts()[0].outcome),
        [Outcome::Done { version }; 2]
    );
}

#[test]
fn a_busy_nodes_forwards_gather_and_a_lone_one_does_not_wait() {
    let mut script = Script::serving();
    let sizes = |script: &Script| -> Vec<usize> {
        let size = |(_, message): (_, &Message)| match message {
            Message::Forward { writes, .. } => Some(writes.len()),
            _ => None,
        };
        script.sent().filter_map(size).collect()
    };
    request_write(&mut script);
    assert_eq!(sizes(&script), [1]);
    (1..500).for_each(|number| request_write_of(&mut script, "name", number));
    script.pass(MOMENT);
    assert_eq!(sizes(&script).iter().sum::<usize>(), 500);
    assert!(sizes(&script).len() < 200);
}

/// Then follows another sequencer until the scrub has been round.
fn zero_the_log(script: &mut Script) {
    let files = script.disk.contents();
    for name in files.keys().filter(|it| it.starts_with("log")) {
        script.disk.edit(name, |bytes| bytes.fill(0));
    }
    script.begin_term(OTHER);
    for _ in 0..15 {
        script.commit();
        script.confirm();
        script.pass(SECOND);
    }
}

/// The node is the sequencer, and has stored this block of its own client's write.
fn written() -> (Script, Block) {
    let mut script = Script::sequencing();
    request_write(&mut script);
    script.pass(MOMENT);
    let block = script.last_block().unwrap();
    assert_eq!(block.effects().len(), 1);
    (script, block)
}

fn request_write(script: &mut Script) {
    request_write_of(script, "name", 0);
}

fn request_write_of(script: &mut Script, name: &str, nonce: u128) {
    request_write_born(script, name, nonce, script.stamp.head.height);
}

fn request_write_born(script: &mut Script, name: &str, nonce: u128, birth: u64) {
    let write = Write::new(name, Action::put("value"), Condition::Always);
    request(script, write, nonce, birth);
}

fn request(script: &mut Script, write: Write, nonce: u128, birth: u64) {
    script.handle(Event::Request(Request::Write {
        token: 0,
        caller: Arc::new(caller()),
        floor: script.view.epoch,
        id: Some(WriteId {
            may_be_repeated: false,
            series: None,
            call: None,
            birth,
            nonce: Nonce(nonce.to_le_bytes()),
        }),
        write: script.node.gate().take_write(write).unwrap(),
    }));
}

fn has_result(script: &Script) -> bool {
    let is_result = |reply: &Reply| matches!(reply, Reply::Written { result: Ok(_), .. });
    script.replies().any(is_result)
}
