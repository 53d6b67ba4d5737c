//! Which replica a node confirms at.

use std::time::Duration;

use kedge_core::{
    format::Format,
    ids::Nonce,
    login::{Petition, Ruling},
    session::{Horizon, ToNode, ToRegistry},
};
use kedge_node::{Event, Output, Request};

use kedge_testkit::script::*;

const NEAR: u8 = 1;
const FAR: u8 = 2;

#[test]
fn a_broken_link_sends_the_round_elsewhere_at_once() {
    let mut script = awaiting_the_near_replica();
    script.handle(Event::ReplicaUnlinked { slot: NEAR });
    assert_eq!(last_round(&script).0, FAR);
}

#[test]
fn a_late_replica_is_passed_over_unless_it_still_answers_first() {
    for (first, next) in [(NEAR, NEAR), (FAR, FAR)] {
        let mut script = awaiting_the_near_replica();
        let late = last_round(&script);
        script.await_round();
        let hedge = last_round(&script);
        assert_eq!(hedge.0, FAR);

        answer(&mut script, if first == NEAR { late } else { hedge });
        script.await_round();
        assert_eq!(last_round(&script).0, next);
    }
}

#[test]
fn the_nearest_is_asked_while_all_blame_their_own_links() {
    for slots in [[0, 1, 2], [1, 2, 0], [2, 0, 1]] {
        let mut script = Script::serving();
        for slot in slots {
            let id = script.await_round();
            answer(&mut script, (slot, id));
        }
        pongs(&mut script, &slots, false);
        script.await_round();
        assert_eq!(last_round(&script).0, slots[0]);
    }
}

#[test]
fn a_replica_that_only_lacked_a_quorum_is_asked_again_as_soon_as_it_has_one() {
    let mut script = awaiting_the_near_replica();
    script.handle(Event::ReplicaUnlinked { slot: NEAR });
    pongs(&mut script, &[NEAR], false);
    pongs(&mut script, &[NEAR], true);
    let hedge = last_round(&script);
    answer(&mut script, hedge);
    script.await_round();
    assert_eq!(last_round(&script).0, NEAR);
}

#[test]
fn logins_that_the_nearest_replica_has_no_time_for_go_to_another() {
    let (near, longest) = log_in_beside(Duration::from_millis(1));
    assert_eq!(near, 1.0);
    assert!(longest <= Duration::from_millis(90), "{longest:?}");

    // It can rule on half of them, so they would soon wait for seconds.
    let (near, longest) = log_in_beside(2 * LOGIN_GAP);
    assert!(near > 0.3, "{near}");
    assert!(longest < Duration::from_millis(400), "{longest:?}");
}

const LOGIN_GAP: Duration = MOMENT;

/// The share of a stream of logins that went to the near replica, which takes `work` for each, and the longest wait.
/// The others are 80 ms away, as is its quorum.
fn log_in_beside(work: Duration) -> (f64, Duration) {
    const TRIP: Duration = Duration::from_millis(80);
    const LOGINS: u64 = 300;
    let mut script = Script::serving();
    script.await_round();
    for _ in 0..30 {
        let (id, nonce) = (script.now.as_micros() as u64, Nonce::default());
        for (slot, pause) in [(NEAR, TRIP), (FAR, Duration::ZERO), (0, Duration::ZERO)] {
            let (ready, confirm) = (true, last_round(&script));
            let message = ToNode::Pong { id, nonce, ready };
            script.handle(Event::Registry { slot, message });
            answer(&mut script, confirm);
            script.pass(pause);
        }
    }
    let (mut due, mut free_at) = (Vec::<(Duration, u8, u64)>::new(), script.now);
    let (mut near, mut longest) = (0, Duration::ZERO);
    for id in 0..LOGINS {
        let (confirm, now) = (last_round(&script), script.now);
        answer(&mut script, confirm);
        for (_, slot, id) in due.extract_if(.., |(at, ..)| *at <= now) {
            let message = ToNode::Ruling(id, Box::new(Ruling::LoggingOut));
            script.handle(Event::Registry { slot, message });
        }
        script.handle(Event::Request(Request::Petition(id, Petition::Key.into())));
        let sent = script.outputs.iter().rev().find_map(|output| match output {
            Output::Registry {
                slot,
                message: ToRegistry::Petition(..),
            } => Some(*slot),
            _ => None,
        });
        let (slot, mut ruled_at) = (sent.unwrap(), now + 2 * TRIP);
        if slot == NEAR {
            free_at = free_at.max(now + TRIP) + work;
            (near, ruled_at) = (near + 1, free_at);
        }
        longest = longest.max(ruled_at - now);
        due.push((ruled_at, slot, id));
        script.pass(LOGIN_GAP);
    }
    (f64::from(near) / LOGINS as f64, longest)
}

#[test]
fn the_near_replica_is_still_asked_for_keys_while_others_are_tried_for_the_leader() {
    for has_stood in [false, true] {
        let mut script = awaiting_the_near_replica();
        let (slot, id) = last_round(&script);
        script.await_round();
        assert_eq!(last_round(&script).0, FAR);
        if has_stood {
            script.pass(SECOND);
            let message = ToNode::Stands(id, Horizon::default());
            script.handle(Event::Registry { slot, message });
        }
        script.handle(Event::Request(Request::Stand { token: 0 }));
        script.await_round();
        assert_eq!(last_round(&script).0, NEAR);
    }
}

fn awaiting_the_near_replica() -> Script {
    let mut script = Script::serving_at(Format::V7);
    pongs(&mut script, &[NEAR, FAR], true);
    for slot in [FAR, NEAR, NEAR] {
        let id = script.await_round();
        answer(&mut script, (slot, id));
    }
    script.await_round();
    assert_eq!(last_round(&script).0, NEAR);
    script
}

/// Nearest first.
fn pongs(script: &mut Script, slots: &[u8], ready: bool) {
    let (id, nonce) = (
        script.clock().since_boot.as_micros() as u64,
        Nonce::default(),
    );
    for &slot in slots {
        let message = ToNode::Pong { id, nonce, ready };
        script.handle(Event::Registry { slot, message });
        script.pass(2 * MOMENT);
    }
}

fn answer(script: &mut Script, (slot, id): (u8, u64)) {
    let message = ToNode::Confirmed(Box::new(script.confirmed(id)));
    script.handle(Event::Registry { slot, message });
}

fn last_round(script: &Script) -> (u8, u64) {
    let round = |output: &Output| match output {
        Output::Registry {
            slot,
            message: ToRegistry::Confirm(confirm),
        } => Some((*slot, confirm.id)),
        _ => None,
    };
    script.outputs.iter().rev().find_map(round).unwrap()
}

/// Lets time pass while only these replicas answer pings, and none confirms. Returns when the node
/// first said that it was cut off.
fn unconfirmed(script: &mut Script, ponging: &[u8], time: Duration) -> Option<Duration> {
    let began = script.now;
    while script.now < began + time {
        if script.node.gate().is_cut_off() {
            return Some(script.now - began);
        }
        script.outputs.clear();
        script.pass(MOMENT);
        let ping = |output: &Output| match output {
            Output::Registry {
                slot,
                message: ToRegistry::Ping { id },
            } => Some((*slot, *id)).filter(|_| ponging.contains(slot)),
            _ => None,
        };
        for (slot, id) in Vec::from_iter(script.outputs.iter().filter_map(ping)) {
            let (nonce, ready) = (Nonce::default(), true);
            let message = ToNode::Pong { id, nonce, ready };
            script.handle(Event::Registry { slot, message });
        }
    }
    None
}

fn watched() -> Script {
    let mut script = Script::serving();
    assert_eq!(unconfirmed(&mut script, &[0, 1, 2], SECOND / 4), None);
    script.confirm();
    script
}

#[test]
fn a_node_that_hears_a_minority_is_cut_off_within_300_ms_and_until_it_confirms() {
    let mut script = watched();
    let took = unconfirmed(&mut script, &[NEAR], SECOND).unwrap();
    assert!(took <= Duration::from_millis(300), "{took:?}");
    pongs(&mut script, &[0, 1, 2], true);
    assert!(script.node.gate().is_cut_off());
    script.confirm();
    assert!(!script.node.gate().is_cut_off());
}

#[test]
fn quick_confirms_stand_in_for_pings_and_a_cut_is_noticed_as_soon() {
    let mut script = watched();
    script.outputs.clear();
    for token in 0..30 {
        let (read, nonces) = (false, None);
        script.handle(Event::Request(Request::Confirm {
            token,
            read,
            nonces,
        }));
        script.pass(MOMENT);
        let asked = last_round(&script);
        answer(&mut script, asked);
    }
    let is_ping = |it: &Output| {
        matches!(
            it,
            Output::Registry {
                message: ToRegistry::Ping { .. },
                ..
            }
        )
    };
    assert!(!script.outputs.iter().any(is_ping));
    let took = unconfirmed(&mut script, &[NEAR], SECOND).unwrap();
    assert!(took <= Duration::from_millis(300), "{took:?}");
}

#[test]
fn an_election_is_no_cut() {
    assert_eq!(unconfirmed(&mut watched(), &[NEAR, FAR], 3 * SECOND), None);
}

#[test]
fn a_node_that_was_stalled_does_not_blame_the_network() {
    let mut script = watched();
    assert_eq!(unconfirmed(&mut script, &[0, 1, 2], SECOND), None);
    assert_eq!(unconfirmed(&mut script, &[], 4 * MOMENT), None);
    script.now += SECOND;
    assert_eq!(unconfirmed(&mut script, &[0, 1, 2], SECOND), None);
}

/// How long a node that is 80 ms from a quorum takes to notice a cut, after pongs that were `late` now and then.
fn time_to_notice(late: Duration) -> Duration {
    let (mut script, round) = (watched(), Duration::from_millis(80));
    for _ in 0..40 {
        assert_eq!(unconfirmed(&mut script, &[0, 1, 2], MOMENT), None);
        let (token, read, nonces) = (0, false, None);
        script.handle(Event::Request(Request::Confirm {
            token,
            read,
            nonces,
        }));
        let asked = last_round(&script);
        assert_eq!(unconfirmed(&mut script, &[0, 1, 2], round), None);
        answer(&mut script, asked);
    }
    assert_eq!(unconfirmed(&mut script, &[0, 1, 2], SECOND), None);
    let id = Format::NEWEST.in_ping((script.now - late).as_micros() as u64);
    let (nonce, ready) = (Nonce::default(), true);
    let message = ToNode::Pong { id, nonce, ready };
    script.handle(Event::Registry {
        slot: NEAR,
        message,
    });
    unconfirmed(&mut script, &[NEAR], SECOND).unwrap()
}

#[test]
fn far_from_a_quorum_a_cut_is_noticed_sooner_the_steadier_the_pongs_were() {
    let [steady, unsteady] = [Duration::ZERO, SECOND / 20].map(time_to_notice);
    assert!(steady <= Duration::from_millis(70), "{steady:?}");
    assert!(steady < unsteady, "{steady:?}, {unsteady:?}");
}

#[test]
fn the_near_replica_is_soon_asked_again_if_a_far_one_was_ready_first() {
    let mut script = Script::serving();
    script.pass(2 * SECOND);
    pongs(&mut script, &[NEAR, FAR], false);
    pongs(&mut script, &[FAR], true);
    let since = script.now;
    script.await_new(|output| match output {
        Output::Registry {
            slot: NEAR,
            message: ToRegistry::Ping { .. },
        } => Some(()),
        _ => None,
    });
    assert!(script.now - since <= Duration::from_millis(110));
}
