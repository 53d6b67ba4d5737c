//! A node tells the registry whom it does not hear, so that `status` can tell a cut link.

use std::sync::Arc;

use kedge_core::{
    ids::Nonce,
    session::{ToNode, ToRegistry},
    status::{Refusal, Unheard},
    view::{Change, Slot},
};
use kedge_node::{Message, Output};
use kedge_testkit::script::*;

/// What it reports after 15 s in which the tree works, and its pings are answered if `are_answered`.
fn unheard(script: &mut Script, are_answered: bool) -> Unheard {
    let mut unheard = None;
    for _ in 0..150 {
        script.commit();
        script.confirm();
        script.pass(10 * MOMENT);
        for output in std::mem::take(&mut script.outputs) {
            match output {
                Output::Registry { message, .. } => match message {
                    ToRegistry::Confirm(it) => unheard = it.report.map(|it| it.unheard).or(unheard),
                    ToRegistry::Ping { id } if are_answered => {
                        let (nonce, ready) = (Nonce::default(), true);
                        script.tell(ToNode::Pong { id, nonce, ready });
                    }
                    _ => {}
                },
                Output::Peer { to, envelope, .. } => {
                    if let Message::Ping { id, .. } = envelope.message
                        && (are_answered || to != script.process(OTHER))
                    {
                        let (anchors, detours) = (0, None);
                        script.hear(
                            to,
                            Message::Pong {
                                id,
                                anchors,
                                detours,
                            },
                        );
                    }
                }
                _ => {}
            }
        }
    }
    unheard.unwrap()
}

#[test]
fn silent_replicas_and_peers_are_reported_until_they_answer() {
    let mut script = Script::serving();
    assert!(!unheard(&mut script, true).replicas.contains(&0));
    let cut = unheard(&mut script, false);
    assert!(cut.replicas.contains(&0));
    assert_eq!(Vec::from_iter(cut.peers.iter()), [OTHER]);
    let mended = unheard(&mut script, true);
    assert!(!mended.replicas.contains(&0) && mended.peers.is_empty());
}

#[test]
fn questions_for_a_few_blocks_that_meet_cuts_do_not_slow_the_next() {
    let mut script = Script::serving();
    script.spread(&child_of(child_of(&script.header).header()));
    script.await_question();
    let began = script.clock().since_boot;
    (0..4).for_each(|_| _ = script.await_question());
    let took = script.clock().since_boot - began;
    assert!(took < 2 * SECOND, "{took:?}");
}

/// While all its contacts answer and it is in no majority, a node swaps one for another.
#[test]
fn a_node_that_swaps_its_only_far_contact_does_not_think_its_region_cut_off() {
    let mut script = Script::serving();
    (3..20).for_each(|seat| script.replace(seat));
    let slot = Slot {
        region: "far".into(),
        ..Slot::clone(&script.view.slots[&OTHER])
    };
    script.change(Change::Slot(OTHER, Arc::new(slot)));
    script.confirm();
    script.commit();
    let (mut far_at, mut has_lapsed) = (script.now, false);
    for _ in 0..600 {
        script.pass(MOMENT);
        for output in std::mem::take(&mut script.outputs) {
            match output {
                Output::Registry {
                    message: ToRegistry::Confirm(it),
                    ..
                } => script.answer(script.confirmed(it.id)),
                Output::Peer { to, envelope, .. } => {
                    let Message::Ping { id, .. } = envelope.message else {
                        continue;
                    };
                    if to == script.process(OTHER) {
                        far_at = script.now;
                    }
                    let (anchors, detours) = (0, None);
                    script.hear(
                        to,
                        Message::Pong {
                            id,
                            anchors,
                            detours,
                        },
                    );
                }
                _ => {}
            }
        }
        let silence = script.now - far_at;
        has_lapsed |= silence > SECOND / 3;
        let is_apart = script.refusal() == Some(Refusal::NoMajority);
        assert!(!is_apart || silence > SECOND / 2, "after {silence:?}");
    }
    assert!(has_lapsed, "the far contact was never swapped");
}
