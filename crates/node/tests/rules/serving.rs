//! When a node answers clients.

use kedge_core::{
    session::{Confirmed, ToNode},
    status::Refusal,
};
use kedge_node::{ANSWER_BUDGET, Event, Message, Reply, Request, Route, Spread};

use kedge_testkit::script::*;

#[test]
fn a_round_that_began_before_a_request_does_not_vouch_for_it() {
    let mut script = Script::serving();
    let early = script.await_round();
    request_permit(&mut script, false);
    script.answer(script.confirmed(early));
    assert!(!has_permit(&script));

    script.confirm();
    assert!(has_permit(&script));
}

#[test]
fn a_confirm_without_its_view_vouches_for_nothing() {
    let mut script = Script::serving();
    request_permit(&mut script, false);
    script.replace(OTHER);
    let round = script.await_round();
    script.answer(Confirmed {
        view: None,
        ..script.confirmed(round)
    });
    assert!(!has_permit(&script));

    script.confirm();
    assert!(has_permit(&script));
}

#[test]
fn a_view_that_is_slow_to_come_is_not_overtaken_by_an_answer_without_it() {
    let mut script = Script::serving();
    request_permit(&mut script, false);
    script.replace(OTHER);
    let [slow, quick] = [(); 2].map(|()| script.await_round());
    script.answer(Confirmed {
        view: None,
        ..script.confirmed(quick)
    });
    script.answer(script.confirmed(slow));
    assert!(has_permit(&script));
}

#[test]
fn the_gate_has_the_confirmed_view_before_any_output_follows() {
    let mut script = Script::serving();
    request_permit(&mut script, false);
    script.replace(OTHER);
    let round = script.await_round();
    let message = ToNode::Confirmed(Box::new(script.confirmed(round)));
    let clock = script.clock();
    script
        .node
        .handle(clock, Event::Registry { slot: 0, message });
    assert!(script.node.poll(clock).is_some());
    let view = script.node.gate().standing().view.clone();
    assert_eq!(view.unwrap().epoch, script.view.epoch);
}

#[test]
fn a_read_waits_until_the_confirmed_head_is_applied() {
    let mut script = Script::serving();
    let block = child_of(&script.header);
    script.anchor(&block);
    request_permit(&mut script, true);
    script.confirm();
    script.pass(SECOND);
    assert!(!has_permit(&script));

    script.spread(&block);
    assert!(has_permit(&script));
}

#[test]
fn a_lease_newer_than_the_view_gets_no_keys_without_a_confirm() {
    let script = Script::serving();
    let (gate, caller, epoch) = (script.node.gate(), caller(), script.view.epoch);
    assert!(gate.leased(&caller, epoch + 1, 1, 0).unwrap().is_none());
    assert!(gate.leased(&caller, epoch, 1, 0).unwrap().is_some());
}

#[test]
fn a_rebooted_node_serves_only_once_it_has_applied_a_head_that_it_confirmed() {
    let mut script = Script::serving();
    let first = child_of(&script.header);
    let second = child_of(first.header());
    script.reboot();
    for block in [&first, &second] {
        script.anchor(block);
        script.confirm();
        assert_eq!(script.refusal(), Some(Refusal::CatchingUp));
    }
    script.spread(&first);
    script.spread(&second);
    assert_eq!(script.refusal(), None);
}

#[test]
fn a_failing_disk_stops_reads_but_not_derives() {
    let mut script = Script::serving();
    script.disk.set_full(true);
    script.commit();
    script.confirm();
    assert!(matches!(script.refusal(), Some(Refusal::Disk(_))));
    assert!(may_derive(&script, 1));

    request_permit(&mut script, true);
    script.confirm();
    assert!(!has_permit(&script));
    request_permit(&mut script, false);
    script.confirm();
    assert!(has_permit(&script));
}

#[test]
fn a_rebooted_node_derives_only_once_it_has_caught_up() {
    let mut script = Script::serving();
    let missed = child_of(&script.header);
    script.anchor(&missed);
    script.reboot();
    for _ in 0..3 {
        script.commit();
        script.confirm();
    }
    assert_eq!(script.refusal(), Some(Refusal::CatchingUp));
    assert!(!may_derive(&script, 1));
}

#[test]
fn confirms_without_anchors_earn_no_answers() {
    let mut script = Script::serving();
    assert!(may_derive(&script, ANSWER_BUDGET));
    script.confirm();
    assert!(!may_derive(&script, 1));

    script.commit();
    script.confirm();
    assert!(may_derive(&script, 1));
}

#[test]
fn a_confirm_that_was_held_back_returns_only_what_was_spent_before_it_began() {
    let mut script = Script::serving();
    assert!(may_derive(&script, 10));
    script.confirm();
    let held_back = script.await_round();
    assert!(may_derive(&script, ANSWER_BUDGET - 10));
    script.commit();
    script.answer(script.confirmed(held_back));
    assert!(may_derive(&script, 10) && !may_derive(&script, 1));
}

#[test]
fn anchors_without_confirms_earn_no_answers() {
    let mut script = Script::serving();
    assert!(may_derive(&script, ANSWER_BUDGET));
    script.commit();
    script.tell(ToNode::Notice(script.stamp));
    assert!(!may_derive(&script, 1));

    script.confirm();
    assert!(may_derive(&script, 1));
}

#[test]
fn eight_seconds_without_a_confirm_or_without_an_anchor_stop_the_service() {
    let (mut unconfirmed, mut unanchored) = (Script::serving(), Script::serving());
    for _ in 0..9 {
        unconfirmed.pass(SECOND);
        unconfirmed.commit();
        unconfirmed.tell(ToNode::Notice(unconfirmed.stamp));
        unanchored.pass(SECOND);
        unanchored.confirm();
    }
    assert_eq!(unconfirmed.refusal(), Some(Refusal::NoRegistry));
    assert_eq!(unanchored.refusal(), Some(Refusal::NoMajority));
}

#[test]
fn anchors_that_the_tree_does_not_back_keep_no_node_serving() {
    let unheard = |script: &Script, block| Spread {
        route: Route::default(),
        ..script.news_of(&block)
    };
    let (mut cut_off, mut mute) = (Script::serving(), Script::serving());
    for _ in 0..9 {
        let block = child_of(&cut_off.header);
        mute.hear(
            mute.process(SEQUENCER),
            Message::Spread(unheard(&mute, block.clone())),
        );
        for script in [&mut cut_off, &mut mute] {
            script.anchor(&block);
            script.pass(SECOND);
            script.confirm();
        }
    }
    assert!(!may_derive(&cut_off, 1) && !may_derive(&mute, 1));
    assert_eq!(mute.refusal(), Some(Refusal::NoMajority));
}

#[test]
fn a_deposed_sequencers_news_does_not_back_the_next_terms_anchors() {
    let mut script = Script::serving();
    script.pass(5 * SECOND);
    script.confirm();
    let block = child_of(&script.header);
    script.spread(&block);
    script.anchor(&block);
    script.begin_term(OTHER);
    script.pass(4 * SECOND);
    assert_eq!(script.refusal(), Some(Refusal::NoMajority));
}

fn request_permit(script: &mut Script, read: bool) {
    script.handle(Event::Request(Request::Confirm {
        token: 0,
        read,
        nonces: None,
    }));
}

fn has_permit(script: &Script) -> bool {
    let is_permit = |reply: &Reply| matches!(reply, Reply::Confirmed { result: Ok(_), .. });
    script.replies().any(is_permit)
}

fn may_derive(script: &Script, keys: i64) -> bool {
    let (gate, caller) = (script.node.gate(), caller());
    gate.leased(&caller, 0, keys as usize, 0).is_ok()
}

#[test]
fn a_node_that_wakes_from_a_long_pause_gives_no_leased_keys_before_it_has_run() {
    let script = Script::serving();
    let (gate, caller, epoch) = (script.node.gate(), caller(), script.view.epoch);
    let now_ms = script.clock().unix_ms;
    assert!(
        gate.leased(&caller, epoch, 1, now_ms + 1000)
            .unwrap()
            .is_some()
    );
    assert!(
        gate.leased(&caller, epoch, 1, now_ms + 8000)
            .unwrap()
            .is_none()
    );
}
