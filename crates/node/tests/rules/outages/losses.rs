//! When a node goes on without a value that it has lost.

use kedge_core::{
    log::{Block, Notes},
    seats::Seat,
    session::{ToNode, ToRegistry},
    view::{Change, Slot},
    write::{Action, Condition, Write},
};
use kedge_node::{Answer, Ask, Event, Message, Output, Request};
use kedge_testkit::{script::*, store};

/// The node has applied a block with a value, which is on no disk any longer.
fn with_a_lost_value(is_stored: bool) -> Script {
    let mut script = Script::sequencing();
    let write = Write::new("name", Action::put("value"), Condition::Always);
    script.handle(Event::Request(Request::Write {
        token: 0,
        caller: caller().into(),
        floor: script.view.epoch,
        id: None,
        write: script.node.gate().take_write(write).unwrap(),
    }));
    script.pass(MOMENT);
    let block = script.last_block().unwrap();
    match is_stored {
        true => script.anchor(&block),
        false => script.carry(&block),
    }
    script.begin_term(OTHER);
    for name in script
        .disk
        .contents()
        .keys()
        .filter(|it| it.starts_with("log"))
    {
        script.disk.edit(name, |bytes| bytes.fill(0));
    }
    script
}

/// These peers say for a while that they lack it too, and those that leave are silent. Returns whether the node then vouches for a whole state.
fn is_whole_beside(script: &mut Script, peers: &[Seat]) -> bool {
    let empty = store::Node::new(1);
    for _ in 0..300 {
        script.pass(10 * MOMENT);
        script.tell(ToNode::Notice(script.stamp));
        for output in std::mem::take(&mut script.outputs) {
            let Output::Peer { to, envelope, .. } = output else {
                continue;
            };
            let Message::Ask { id, ask } = envelope.message else {
                continue;
            };
            let answer = match ask {
                Ask::Piece { request, .. } if peers.iter().any(|it| script.process(*it) == to) => {
                    Answer::Piece(empty.answer(&request).unwrap().0)
                }
                _ if script
                    .view
                    .incarnations()
                    .any(|(_, slot, it)| slot.leaving && it.id == to) =>
                {
                    continue;
                }
                _ => Answer::Lacking,
            };
            script.hear(to, Message::Answer { id, answer });
        }
    }
    // Only a node with a whole state offers to sequence.
    let report = script.await_new(|output| match output {
        Output::Registry {
            message: ToRegistry::Confirm(confirm),
            ..
        } => confirm.report.clone(),
        _ => None,
    });
    report.height.is_some()
}

#[test]
fn a_value_is_written_off_only_if_a_majority_lacks_it() {
    assert!(!is_whole_beside(&mut with_a_lost_value(true), &[]));
    assert!(is_whole_beside(&mut with_a_lost_value(true), &[OTHER]));
}

fn edit_slot(script: &mut Script, seat: Seat, edit: impl FnOnce(&mut Slot)) {
    let mut slot = (*script.view.slots[&seat]).clone();
    edit(&mut slot);
    script.change(Change::Slot(seat, slot.into()));
    script.confirm();
}

fn mark_leaving(script: &mut Script, seat: Seat) {
    edit_slot(script, seat, |slot| slot.leaving = true);
}

#[test]
fn a_value_is_not_written_off_while_the_registry_may_carry_it() {
    assert!(!is_whole_beside(
        &mut with_a_lost_value(false),
        &[SEQUENCER, OTHER]
    ));
}

#[test]
fn a_removal_that_waits_does_not_keep_a_restarted_node_out() {
    let mut script = with_a_lost_value(true);
    mark_leaving(&mut script, SEQUENCER);
    assert!(is_whole_beside(&mut script, &[OTHER]));
}

#[test]
fn a_sole_survivor_goes_on_once_the_removal_accepts_a_loss() {
    let mut script = with_a_lost_value(true);
    for (accepts_loss, is_whole) in [(false, false), (true, true)] {
        for seat in [SEQUENCER, OTHER] {
            edit_slot(&mut script, seat, |slot| {
                (slot.leaving, slot.accepts_loss) = (true, accepts_loss)
            });
        }
        assert_eq!(is_whole_beside(&mut script, &[]), is_whole);
    }
}

#[test]
fn a_node_asks_the_registry_again_for_a_carried_block_whose_value_no_peer_has() {
    let mut script = with_a_lost_value(false);
    let stored = script.stamp.stored;
    for _ in 0..100 {
        script.pass(10 * MOMENT);
        script.tell(ToNode::Notice(script.stamp));
        for output in std::mem::take(&mut script.outputs) {
            match output {
                Output::Registry {
                    message: ToRegistry::FetchCarriedAbove(height),
                    ..
                } => return assert_eq!(height, stored),
                Output::Peer { to, envelope, .. } => {
                    if let Message::Ask { id, .. } = envelope.message {
                        let answer = Answer::Lacking;
                        script.hear(to, Message::Answer { id, answer });
                    }
                }
                _ => {}
            }
        }
    }
    panic!("it never asked");
}

#[test]
fn a_recovery_is_shown_a_last_block_with_a_damaged_value_unless_it_is_cut_off() {
    for is_cut_off in [false, true] {
        let (mut script, mut truth) = (Script::serving(), store::Truth::default());
        let effects = truth
            .block(&[store::Write::Put(1, 3000)])
            .effects()
            .to_vec();
        let header = child_of(&script.header).header().clone();
        let block = Block::of(header, &effects, Notes::default());
        script.spread(&block);
        assert!(script.has_acked(&block));
        let logs = script.disk.contents().into_keys();
        let last = logs.filter(|it| it.starts_with("log")).max().unwrap();
        script
            .disk
            .edit(&last, |log| match (is_cut_off, log.len()) {
                (true, len) => log.truncate(len - 1000),
                (false, len) => log[len - 1000] ^= 1,
            });
        script.reboot();
        script.pass(SECOND);
        script.confirm();
        let tip = script.fence().disk.unwrap().tip.unwrap();
        assert_eq!(tip == *block.header(), !is_cut_off);
    }
}
