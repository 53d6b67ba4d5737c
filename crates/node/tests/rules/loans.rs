//! Whom a node that is behind asks for a read, and whose answer it takes.

use kedge_core::{frames::Which, ids::IncarnationId, log::Block, status::Refusal};
use kedge_node::{Borrowed, Event, Lent, Loan, Lookup, Message, Reply, Request, Wanted};
use kedge_testkit::script::*;

use crate::joiners::seat_members;

/// Starts a read whose head the node lacks, and returns that block.
fn borrow(script: &mut Script) -> Block {
    let missed = child_of(&script.header);
    script.anchor(&missed);
    let (token, read, nonces) = (0, false, None);
    script.handle(Event::Request(Request::Confirm {
        token,
        read,
        nonces,
    }));
    script.confirm();
    let permit = script.replies().find_map(|reply| match reply {
        Reply::Confirmed { result, .. } => result.clone().ok(),
        _ => None,
    });
    let (permit, name, which) = (permit.unwrap(), "a".into(), Which::Current);
    let wanted = Some(Box::new(Wanted::Read {
        caller: caller().into(),
        lookup: Lookup::Get { name, which },
        clock_ms: None,
    }));
    script.handle(Event::Request(Request::Borrow {
        token,
        permit,
        wanted,
    }));
    missed
}

fn asked(script: &Script) -> Vec<(IncarnationId, u64)> {
    let asked = script.sent().filter_map(|(to, message)| match message {
        Message::Borrow { id, .. } => Some((to, *id)),
        _ => None,
    });
    asked.collect()
}

fn lend(script: &mut Script, (from, id): (IncarnationId, u64)) {
    let (version, value) = (1, "v".into());
    let loan = Loan::new(Ok(Lent::Secret { version, value }), 1).into();
    script.hear(from, Message::Loan { id, loan });
}

fn outcome(script: &Script) -> Option<&Result<Borrowed, Refusal>> {
    script.replies().find_map(|reply| match reply {
        Reply::Borrowed { result, .. } => Some(result),
        _ => None,
    })
}

#[test]
fn a_read_falls_back_on_the_nodes_own_state_only_once_its_head_is_applied() {
    let mut script = Script::serving();
    let earlier = child_of(&script.header);
    script.anchor(&earlier);
    let missed = borrow(&mut script);
    script.spread(&earlier);
    assert!(outcome(&script).is_none());

    script.spread(&missed);
    assert!(matches!(outcome(&script), Some(Ok(Borrowed::Needless(_)))));
}

#[test]
fn only_the_peer_that_was_asked_can_answer() {
    let mut script = Script::serving();
    borrow(&mut script);
    let (lender, id) = asked(&script)[0];
    assert_eq!(lender, script.process(OTHER), "the sequencer comes last");
    let unasked = script.process(SEQUENCER);
    lend(&mut script, (unasked, id));
    assert!(outcome(&script).is_none());

    lend(&mut script, (lender, id));
    assert!(matches!(outcome(&script), Some(Ok(Borrowed::Loan(_)))));
}

#[test]
fn a_node_that_was_paused_for_long_gives_out_no_loan() {
    let mut script = Script::serving();
    borrow(&mut script);
    let lender = asked(&script)[0];
    script.now += 10 * SECOND;
    lend(&mut script, lender);
    assert!(matches!(outcome(&script), Some(Err(_))));
}

#[test]
fn another_peer_is_asked_after_a_refusal_or_after_a_silence_and_a_confirm() {
    for is_silent in [false, true] {
        let mut script = Script::serving();
        borrow(&mut script);
        let (first, id) = asked(&script)[0];
        if is_silent {
            script.pass(SECOND);
            assert_eq!(asked(&script).len(), 1);
            script.confirm();
        } else {
            let loan = Loan::new(Err(Refusal::CatchingUp.into()), 0).into();
            script.hear(first, Message::Loan { id, loan });
        }
        let second = asked(&script)[1];
        assert!(second.0 != first && outcome(&script).is_none());
        lend(&mut script, second);
        assert!(matches!(outcome(&script), Some(Ok(Borrowed::Loan(_)))));
    }
}

#[test]
fn a_node_that_is_cut_from_its_own_region_borrows_abroad_and_remembers_that() {
    let mut script = Script::serving();
    seat_members(&mut script, "aaaaab");
    let far = script.process(6);
    let tries = [(); 4].map(|()| {
        script.outputs.clear();
        let missed = borrow(&mut script);
        for _ in 0..8 {
            if asked(&script).last().unwrap().0 != far {
                script.commit();
                script.confirm();
            }
        }
        let asked = asked(&script);
        assert_eq!(asked[asked.len() - 1].0, far);
        lend(&mut script, asked[asked.len() - 1]);
        assert!(matches!(outcome(&script), Some(Ok(Borrowed::Loan(_)))));
        script.spread(&missed);
        for _ in 0..6 {
            script.commit();
            script.confirm();
        }
        script.commit();
        asked.len()
    });
    assert_eq!(tries, [3, 3, 2, 1]);
}
