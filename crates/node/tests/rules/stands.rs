//! What a node takes from a quorum without the registry's leader.

use kedge_core::{
    ended::{Endings, Lull},
    format::Format,
    ids::Nonce,
    login::Petition,
    policy::Caller,
    session::{Horizon, ToNode, ToRegistry},
    view::Change,
};
use kedge_node::{Event, Output, Permit, Reply, Request};
use kedge_testkit::script::*;

/// Returns the round that it begins.
fn ask(script: &mut Script, token: u64) -> u64 {
    script.handle(Event::Request(Request::Stand { token }));
    script.begin_round().id
}

fn present(script: &Script) -> Horizon {
    Horizon {
        epoch: script.view.epoch,
        height: script.stamp.head.height,
        time_ms: script.stamp.time_ms,
    }
}

fn permits(script: &Script) -> Vec<(u64, Permit)> {
    let permits = script.replies().filter_map(|it| match it {
        Reply::Confirmed { token, result } => Some((*token, result.clone().ok()?)),
        _ => None,
    });
    permits.collect()
}

#[test]
fn a_stand_answers_only_for_keys_that_were_asked_for_before_its_round() {
    let mut script = Script::serving_at(Format::V7);
    let round = ask(&mut script, 1);
    ask(&mut script, 2);
    let rounds = script.node.gate().rounds().answered;
    script.tell(ToNode::Stands(round, present(&script)));
    let [(1, permit)] = &permits(&script)[..] else {
        panic!("{:?}", permits(&script))
    };
    assert!(permit.keys(&caller(), 1).is_ok());
    assert_eq!(script.node.gate().rounds().answered, rounds);
}

#[test]
fn a_stand_holds_for_a_view_that_has_only_ended_tokens_since() {
    for has_more in [false, true] {
        let mut script = Script::serving_at(Format::V8);
        let (horizon, first) = (present(&script), script.view.epoch);
        let lull = Lull {
            first,
            last: first + 1,
        };
        script.change(Change::EndTokens(Endings {
            lull,
            ..Endings::default()
        }));
        if has_more {
            script.change(Change::EndTokens(Endings::default()));
        }
        script.confirm();
        let round = ask(&mut script, 1);
        script.tell(ToNode::Stands(round, horizon));
        assert_eq!(permits(&script).is_empty(), has_more);
    }
}

#[test]
fn a_stand_for_another_epoch_answers_nothing() {
    let mut script = Script::serving_at(Format::V7);
    let round = ask(&mut script, 1);
    for epoch in [script.view.epoch - 1, script.view.epoch + 1] {
        let horizon = present(&script);
        script.tell(ToNode::Stands(round, Horizon { epoch, ..horizon }));
    }
    assert!(permits(&script).is_empty());
}

#[test]
fn a_stand_gives_no_key_for_a_certificate_that_may_have_ended() {
    let mut script = Script::serving_at(Format::V7);
    let round = ask(&mut script, 1);
    let mut horizon = present(&script);
    horizon.time_ms += 60_000;
    script.tell(ToNode::Stands(round, horizon));
    let permit = permits(&script).remove(0).1;
    let gives = |expires_ms| {
        let caller = Caller {
            expires_ms,
            ..caller()
        };
        permit.keys(&caller, 1).is_ok()
    };
    let ends_ms = [horizon.time_ms - 1000, horizon.time_ms + 2000];
    assert_eq!(ends_ms.map(gives), [false, true]);
}

#[test]
fn at_format_6_no_stand_is_asked_for() {
    let asks = |format| {
        let mut script = Script::serving_at(format);
        ask(&mut script, 1);
        script.begin_round().takes_stand
    };
    assert_eq!([Format::V6, Format::V7].map(asks), [false, true]);
}

#[test]
fn a_node_hears_a_quorum_for_as_long_as_it_stands_though_no_key_is_asked_for() {
    let mut script = Script::serving_at(Format::V7);
    let (gate, began) = (script.node.gate(), script.now);
    while script.now < began + 3 * SECOND {
        let round = script.begin_round();
        if round.takes_stand {
            script.tell(ToNode::Stands(round.id, present(&script)));
        }
        script.pass(SECOND / 10);
        assert!(!gate.hears_no_quorum());
    }
    assert!(gate.is_out_of_touch());
    script.pass(2 * SECOND);
    assert!(gate.hears_no_quorum());
}

/// Returns the replica that it goes to.
fn petition(script: &mut Script, id: u64) -> u8 {
    script.handle(Event::Request(Request::Petition(id, Petition::Key.into())));
    let sent = script.outputs.iter().rev().find_map(|output| match output {
        Output::Registry {
            slot,
            message: ToRegistry::Petition(..),
        } => Some(*slot),
        _ => None,
    });
    sent.expect("it is sent at once")
}

#[test]
fn in_an_election_logins_go_to_the_near_replica_that_stands() {
    const NEAR: u8 = 1;
    let mut script = Script::serving_at(Format::V7);
    let (id, nonce) = (
        script.clock().since_boot.as_micros() as u64,
        Nonce::default(),
    );
    for slot in [NEAR, 2, 0] {
        let message = ToNode::Pong {
            id,
            nonce,
            ready: true,
        };
        script.handle(Event::Registry { slot, message });
        script.pass(8 * MOMENT);
    }
    petition(&mut script, 1);
    let round = script.begin_round();
    assert!(round.takes_stand);
    // No replica can confirm, so the node gives up on each in turn.
    for _ in 0..3 {
        script.pass(2 * SECOND / 5);
        let message = ToNode::Stands(round.id, present(&script));
        script.handle(Event::Registry {
            slot: NEAR,
            message,
        });
        let id = script.now.as_micros() as u64;
        assert_eq!(petition(&mut script, id), NEAR);
        let message = ToNode::Ruling(id, kedge_core::login::Ruling::LoggingOut.into());
        script.handle(Event::Registry {
            slot: NEAR,
            message,
        });
    }
}

#[test]
fn a_node_is_not_cut_off_while_a_quorum_stands_whatever_the_pongs_say() {
    let mut script = Script::serving_at(Format::V7);
    let (gate, round) = (script.node.gate(), ask(&mut script, 1));
    let is_cut_off_soon = |script: &mut Script, stands: bool| {
        (0..40).any(|_| {
            if stands {
                script.tell(ToNode::Stands(round, present(script)));
            }
            script.pass(MOMENT);
            gate.is_cut_off()
        })
    };
    let verdicts = [false, true, false].map(|stands| is_cut_off_soon(&mut script, stands));
    assert_eq!(verdicts, [true, false, true]);
}

/// It refuses the derives that would ask for one.
#[test]
fn a_node_that_takes_itself_for_cut_off_asks_for_stands() {
    let mut script = Script::serving_at(Format::V7);
    let (gate, began) = (script.node.gate(), script.now);
    while !gate.is_cut_off() {
        assert!(script.now < began + SECOND / 3);
        script.pass(MOMENT);
    }
    assert!(script.begin_round().takes_stand);
}
