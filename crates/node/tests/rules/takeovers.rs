//! What shortens the pause when the sequencer changes.

use std::sync::Arc;

use kedge_core::{
    session::ToRegistry,
    view::{Change, Slot},
    write::{Action, Condition, Write},
};
use kedge_node::{Event, Message, Output, Request};

use kedge_testkit::script::*;

#[test]
fn a_sequencer_dials_the_leader_again_as_soon_as_their_link_closes() {
    for (mut script, slot, dials) in [
        (Script::sequencing(), 0, true),
        (Script::sequencing(), 1, false),
        (Script::serving(), 0, false),
    ] {
        let pings = |script: &Script| {
            let is_ping = |it: &&Output| {
                matches!(
                    it,
                    Output::Registry {
                        slot: 0,
                        message: ToRegistry::Ping { .. }
                    }
                )
            };
            script.outputs.iter().filter(is_ping).count()
        };
        // Just after one of its usual pings.
        script.outputs.clear();
        while pings(&script) == 0 {
            script.pass(MOMENT);
        }
        script.handle(Event::ReplicaUnlinked { slot });
        script.pass(8 * MOMENT);
        assert_eq!(pings(&script), 1 + usize::from(dials));
    }
}

#[test]
fn a_terms_first_news_crosses_an_ocean_ahead_of_its_backlog() {
    let mut script = Script::serving();
    let far = Slot {
        region: "far".into(),
        ..Slot::clone(&script.view.slots[&OTHER])
    };
    script.change(Change::Slot(OTHER, Arc::new(far)));
    script.confirm();
    for _ in 0..3 {
        script.pass(2 * SECOND);
        script.commit();
        script.confirm();
    }
    script.outputs.clear();
    let write = Write::new("name", Action::put("value"), Condition::Always);
    script.handle(Event::Request(Request::Write {
        token: 0,
        caller: Arc::new(caller()),
        floor: script.view.epoch,
        id: None,
        write: script.node.gate().take_write(write).unwrap(),
    }));
    // Whether each has a block, and whether it may be copied.
    let news = |script: &Script, seat| {
        Vec::from_iter(script.outputs.iter().filter_map(|output| match output {
            Output::Peer {
                to,
                envelope,
                is_backlog,
                ..
            } if let Message::Spread(spread) = &envelope.message
                && *to == script.process(seat) =>
            {
                Some((spread.block.is_some(), *is_backlog))
            }
            _ => None,
        }))
    };
    script.begin_term(ME);
    script.pass(MOMENT);
    assert_eq!(news(&script, OTHER), [(false, true), (true, true)]);
    assert_eq!(news(&script, SEQUENCER), [(false, false), (true, false)]);

    script.pass(2 * SECOND);
    assert_eq!(news(&script, OTHER).last(), Some(&(true, false)));

    // After so short a term, the network may be full.
    script.outputs.clear();
    script.begin_term(ME);
    script.pass(MOMENT);
    let news = news(&script, OTHER);
    assert!(!news.is_empty() && news.iter().all(|it| !it.1), "{news:?}");
}
