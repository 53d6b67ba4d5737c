//! Answers of two branches, to rounds that were out at the same time.

use super::*;

/// Two rounds that began before the node had any of the news that follows.
fn two_rounds(script: &mut Script) -> [u64; 2] {
    [script.await_round(), script.await_round()]
}

/// The epochs of the view that it would give a recovery, and of an unproven one.
fn shown(script: &mut Script) -> [Option<u64>; 2] {
    script.pass(SECOND);
    let fenced = script.fence();
    [fenced.view, fenced.unproven].map(|it| Some(it?.view.epoch))
}

fn write(script: &mut Script) {
    script.commit();
}

fn revoke(script: &mut Script) {
    let (at, revoked) = (Moment::of(1), true);
    let subject = Subject::Node(NodeId([9; 16]));
    script.change_policy(PolicyChange::Standing(subject, Standing { at, revoked }));
}

fn order(script: &mut Script) {
    script.change_policy(PolicyChange::MinNodes(2));
}

#[test]
fn a_branch_that_lacks_what_came_during_its_round_is_refused() {
    for news in [write, revoke, order] {
        let mut script = Script::serving();
        let [first, second] = two_rounds(&mut script);
        let old = (script.view.clone(), script.stamp, script.header.clone());
        news(&mut script);
        script.answer(script.confirmed(first));
        let true_epoch = script.view.epoch;
        (script.view, script.stamp, script.header) = old;
        script.start_cold(LEAP);
        script.answer(script.confirmed(second));
        assert!(has_objected(&script));
        assert_eq!(shown(&mut script), [Some(true_epoch), None]);
    }
}

#[test]
fn so_is_one_that_lacks_an_anchor_which_a_peer_told_of_meanwhile() {
    let mut script = Script::serving();
    let round = script.await_round();
    let old = (script.stamp, script.header.clone());
    script.commit();
    script.commit();
    (script.stamp, script.header) = old;
    script.start_cold(LEAP);
    script.answer(script.confirmed(round));
    assert!(has_objected(&script));
    assert!(script.node.view().epoch < LEAP);
}

#[test]
fn an_anchor_that_a_peer_tells_of_before_the_first_stamp_is_no_objection() {
    let mut script = Script::serving();
    script.start_cold(LEAP);
    script.confirm();
    script.commit_in_term();
    script.commit_in_term();
    script.confirm();
    script.reboot();
    // It takes the view, and waits for the one that goes with this stamp.
    let round = script.await_round();
    let mut early = script.confirmed(round);
    early.stamp.epoch += 1;
    script.answer(early);
    script.commit_in_term();
    order(&mut script);
    script.confirm();
    script.confirm();
    assert!(!has_objected(&script));
}

#[test]
fn a_branch_that_has_that_news_is_followed() {
    let mut script = Script::serving();
    let [first, second] = two_rounds(&mut script);
    write(&mut script);
    revoke(&mut script);
    script.answer(script.confirmed(first));
    script.start_cold(LEAP);
    script.answer(script.confirmed(second));
    script.commit_in_term();
    script.confirm();
    assert_eq!((script.refusal(), has_objected(&script)), (None, false));
}

#[test]
fn a_late_answer_of_another_branch_bears_no_cold_start_out() {
    for other_leap in [None, Some(LEAP)] {
        let mut script = Script::serving();
        let [first, second] = two_rounds(&mut script);
        let (view, stamp) = (script.view.clone(), script.stamp);
        other_leap.inspect(|leap| script.start_cold(*leap));
        script.anchor(&child_of(&script.header));
        // A replica leaves out a view that it has sent lately.
        let mut late = script.confirmed(second);
        late.view = None;
        let epoch = stamp.epoch;
        (script.view, script.stamp) = (view, stamp);
        script.start_cold(2 * LEAP);
        script.answer(script.confirmed(first));
        script.answer(late);
        assert_eq!(shown(&mut script), [Some(epoch), Some(epoch + 2 * LEAP)]);
    }
}

#[test]
fn a_node_that_has_only_the_view_of_old_disks_asks_for_a_restart_too() {
    let mut script = Script::serving();
    let (view, stamp) = (script.view.clone(), script.stamp);
    script.start_cold(2 * LEAP);
    // A stamp that is ahead of its view is not taken.
    script.stamp.epoch += 1;
    script.confirm();
    (script.view, script.stamp) = (view, stamp);
    script.start_cold(LEAP);
    script.confirm();
    assert!(matches!(script.refusal(), Some(Refusal::Rejected(_))));
}
