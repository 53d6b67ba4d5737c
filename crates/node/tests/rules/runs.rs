//! Fetching a long gap as runs of blocks, and giving such runs.

use kedge_core::{ids::IncarnationId, log::Block, view::Change};
use kedge_node::{Answer, Ask, Message};

use kedge_testkit::script::*;

/// The node has been given the first of 300 anchored blocks that it missed, and heard of each.
fn replaying() -> (Script, Vec<Block>) {
    let mut script = Script::serving();
    let first = child_of(&script.header);
    let next = |last: &Block| Some(child_of(last.header()));
    let missed = Vec::from_iter(std::iter::successors(Some(first), next).take(300));
    for block in &missed {
        script.anchor(block);
        script.tell(kedge_core::session::ToNode::Notice(script.stamp));
    }
    let (peer, id, _) = script.await_question();
    script.outputs.clear();
    let (blocks, anchored) = (missed[..1].to_vec(), missed[0].head());
    let answer = Answer::Blocks { blocks, anchored };
    script.hear(peer, Message::Answer { id, answer });
    (script, missed)
}

/// Takes the questions for runs that the node has sent.
fn runs_asked(script: &mut Script) -> Vec<(IncarnationId, u64, [u64; 2])> {
    let runs = script.sent().filter_map(|(to, message)| match message {
        Message::Ask {
            id,
            ask: Ask::Run { first, last },
        } => Some((to, *id, [*first, *last])),
        _ => None,
    });
    let runs = runs.collect();
    script
        .outputs
        .retain(|it| !matches!(it, kedge_node::Output::Peer { .. }));
    runs
}

fn give(script: &mut Script, (peer, id, heights): (IncarnationId, u64, [u64; 2]), from: &[Block]) {
    let is_asked = |it: &&Block| (heights[0]..=heights[1]).contains(&it.head().height);
    let answer = Answer::Run(from.iter().filter(is_asked).cloned().collect());
    script.hear(peer, Message::Answer { id, answer });
}

#[test]
fn runs_are_asked_of_many_at_once_and_applied_in_order_although_one_peer_is_silent() {
    let (mut script, missed) = replaying();
    let mut asked = runs_asked(&mut script);
    let silent = asked[0].0;
    assert!(asked.len() > 10 && asked.iter().any(|it| it.0 != silent));
    for _ in 0..400 {
        for run in asked.into_iter().rev().filter(|it| it.0 != silent) {
            give(&mut script, run, &missed);
        }
        script.pass(MOMENT);
        asked = runs_asked(&mut script);
    }
    assert!(missed.iter().all(|block| script.has_applied(block)));
}

#[test]
fn a_run_from_another_chain_is_not_applied() {
    let (mut script, missed) = replaying();
    let mut other = missed[0].header().clone();
    other.version += 1;
    let forged = [child_of(&other)];
    let run = runs_asked(&mut script)[0];
    give(&mut script, run, &forged);
    script.pass(MOMENT);
    assert!(script.has_applied(&missed[0]) && !script.has_applied(&forged[0]));
}

#[test]
fn a_run_waits_for_a_new_confirm_and_never_goes_to_a_revoked_asker() {
    let mut script = Script::serving();
    let (asker, ask) = (script.process(OTHER), Ask::Run { first: 1, last: 1 });
    let question = Message::Ask { id: 1, ask };
    let runs_sent = |script: &Script| {
        let is_run = |it: &Message| {
            matches!(
                it,
                Message::Answer {
                    answer: Answer::Run(_),
                    ..
                }
            )
        };
        script.sent().filter(|(_, it)| is_run(it)).count()
    };
    script.hear(asker, question.clone());
    script.pass(4 * SECOND);
    assert_eq!(runs_sent(&script), 0);

    script.hear(asker, question.clone());
    script.confirm();
    assert_eq!(runs_sent(&script), 1);

    script.hear(asker, question);
    script.change(Change::Vacate(OTHER));
    script.confirm();
    assert_eq!(runs_sent(&script), 1);
}
