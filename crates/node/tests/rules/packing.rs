//! Large batches become blocks in jobs, which may end in any order.

use std::sync::Arc;

use kedge_core::{
    log::Block,
    write::{Action, Condition, Write},
};
use kedge_node::{Event, Job, Message, Request};

use kedge_testkit::script::*;

#[test]
fn blocks_leave_in_the_order_of_their_decisions() {
    let mut script = holding_jobs();
    let parent = script.last_block().unwrap().head();
    let [first, second] = ["first", "second"].map(|value| decide(&mut script, value));
    script.handle(Event::Done(second.run()));
    assert!(written(&script).is_empty());

    script.handle(Event::Done(first.run()));
    let [first, second] = written(&script).try_into().unwrap();
    assert_eq!(first.header().parent, parent.hash);
    assert_eq!(second.header().parent, first.head().hash);
    assert_eq!(second.effects()[0].record().unwrap().revisions.len(), 2);
    script.anchor(&second);
    script.confirm();
    assert!(script.has_applied(&second));
    assert_eq!(script.refusal(), None);
}

#[test]
fn a_batch_from_an_earlier_term_is_dropped() {
    let mut script = holding_jobs();
    let old = decide(&mut script, "first");
    script.anchor(&script.last_block().unwrap());
    script.begin_term(ME);
    // The new term's first block, which is as high as the old one's, has the write again.
    let again = script.held_syncs.replace(Vec::new()).unwrap();
    let new = decide(&mut script, "second");
    script.handle(Event::Done(old.run()));
    for job in again.into_iter().chain([new]) {
        assert!(
            written(&script)
                .iter()
                .all(|it| it.header().term == script.stamp.term)
        );
        script.handle(Event::Done(job.run()));
    }
    assert_eq!(written(&script).len(), 2);
}

/// A sequencer whose blocks so far are all anchored.
fn holding_jobs() -> Script {
    let mut script = Script::sequencing();
    script.anchor(&script.last_block().unwrap());
    script.confirm();
    script.held_syncs = Some(Vec::new());
    script
}

/// Returns the job that packs a large write.
fn decide(script: &mut Script, value: &str) -> Job {
    let write = Write::new("name", Action::put(value.repeat(200)), Condition::Always);
    script.handle(Event::Request(Request::Write {
        token: 0,
        caller: Arc::new(caller()),
        floor: script.view.epoch,
        id: None,
        write: script.node.gate().take_write(write).unwrap(),
    }));
    script.pass(MOMENT);
    script.held_syncs.as_mut().unwrap().pop().unwrap()
}

fn written(script: &Script) -> Vec<Block> {
    let to_other = script.sent().filter(|(to, _)| *to == script.process(OTHER));
    let blocks = to_other.filter_map(|(_, message)| match message {
        Message::Spread(spread) => spread.block.clone(),
        _ => None,
    });
    blocks.filter(|block| !block.is_empty()).collect()
}
