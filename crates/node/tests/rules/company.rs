//! Who counts as company when no block can be stored.

use kedge_node::{Message, Output};

use crate::script::*;

#[test]
fn a_node_makes_no_majority_before_its_disk_is_checked_or_once_it_is_fenced() {
    let mut script = Script::serving();
    assert!(answers_a_ping(&mut script));
    script.reboot();
    // The first round starts before the disk has been read.
    script.answer(script.confirmed(1));
    assert!(!answers_a_ping(&mut script));
    script.confirm();
    assert!(answers_a_ping(&mut script));
    script.fence();
    assert!(!answers_a_ping(&mut script));
}

#[test]
fn a_node_tells_its_watches_of_a_state_that_it_did_not_reach_by_blocks() {
    let mut script = Script::serving();
    script.reboot();
    let is_skip = |output: &Output| matches!(output, Output::Skipped(_));
    assert_eq!(script.outputs.iter().filter(|it| is_skip(it)).count(), 1);
    script.confirm();
    script.commit();
    script.confirm();
    assert_eq!(script.outputs.iter().filter(|it| is_skip(it)).count(), 1);
}

fn answers_a_ping(script: &mut Script) -> bool {
    script.outputs.clear();
    let ping = Message::Ping {
        id: 0,
        wants_news: None,
    };
    script.hear(script.process(OTHER), ping);
    script
        .sent()
        .any(|(_, message)| matches!(message, Message::Pong { .. }))
}
