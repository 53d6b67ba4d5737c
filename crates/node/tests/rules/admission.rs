//! Which writes go on at once, which wait at their node, and for how long.

use std::{sync::Arc, time::Duration};

use kedge_core::{
    error::Code,
    limits::DEADLINE,
    policy::Caller,
    timing::{CONFIRM_PATIENCE, MAX_WRITE_HOLD},
    write::{Action, Condition, Write},
};
use kedge_node::{Event, Message, Reply, Request};
use kedge_testkit::script::*;

const WINDOW: u32 = 96 << 10;
const LARGE: usize = 60 << 10;

fn with_a_small_credit() -> Script {
    let mut script = Script::serving();
    let mut news = script.news_of(&child_of(&Default::default()));
    (news.block, news.route.credit.window) = (None, WINDOW);
    script.hear(script.process(OTHER), Message::Spread(news));
    script
}

fn write(script: &mut Script, app: &str, bytes: usize) {
    let write = Write::new("name", Action::put(vec![0; bytes]), Condition::Always);
    let app = app.parse().unwrap();
    script.handle(Event::Request(Request::Write {
        token: 0,
        caller: Arc::new(Caller { app, ..caller() }),
        floor: script.view.epoch,
        id: None,
        write: script.node.gate().take_write(write).unwrap(),
    }));
}

fn forwarded(script: &Script, app: &str) -> usize {
    let writes = script.sent().flat_map(|(_, message)| match message {
        Message::Forward { writes, .. } => &writes[..],
        _ => &[],
    });
    let jobs = writes.filter_map(|it| it.job.as_ref());
    jobs.filter(|it| it.caller.app.as_str() == app).count()
}

fn refusals(script: &Script) -> Vec<Code> {
    let codes = script.replies().filter_map(|reply| match reply {
        Reply::Written { result, .. } => Some(result.as_ref().err()?.code),
        _ => None,
    });
    codes.collect()
}

/// The registry goes on answering, and no sequencer does.
fn wait(script: &mut Script, time: Duration) {
    let until = script.now + time;
    while script.now < until {
        script.confirm();
        script.pass(SECOND / 20);
    }
}

#[test]
fn a_modest_app_finds_room_beside_many_floods_of_large_values() {
    let mut script = with_a_small_credit();
    for flood in (0..12).cycle().take(36) {
        write(&mut script, &format!("flood-{flood}"), LARGE);
    }
    write(&mut script, "modest", 1000);
    let flooded = (0..12).map(|it| forwarded(&script, &format!("flood-{it}")));
    assert!((1..=5).contains(&flooded.sum::<usize>()));
    assert_eq!(forwarded(&script, "modest"), 1);
}

#[test]
fn held_writes_are_not_called_too_many_while_no_sequencer_answers_and_all_end_by_the_deadline() {
    let mut script = with_a_small_credit();
    (0..3).for_each(|_| write(&mut script, "busy", LARGE));
    assert_eq!(forwarded(&script, "busy"), 1);
    wait(&mut script, 3 * MAX_WRITE_HOLD);
    assert_eq!(refusals(&script), []);

    wait(&mut script, CONFIRM_PATIENCE - 2 * MAX_WRITE_HOLD);
    assert_eq!(refusals(&script), [Code::Unavailable; 2]);
    wait(&mut script, DEADLINE - CONFIRM_PATIENCE - MAX_WRITE_HOLD);
    assert_eq!(refusals(&script)[2..], [Code::OutcomeUnknown]);
}
