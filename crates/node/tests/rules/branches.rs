//! A registry that has started cold, from its last disks or from older ones.

mod late_news;

use std::sync::atomic::Ordering::Relaxed;

use kedge_core::{
    branches::Cause,
    custody::CustodyChange,
    format::Format,
    ids::NodeId,
    log::Header,
    policy::{Moment, PolicyChange, Standing, Subject},
    roots::RootChange,
    session::{ToNode, ToRegistry},
    status::Refusal,
    view::Change,
};
use kedge_node::Output;
use kedge_store::Disk;
use kedge_testkit::script::*;

const LEAP: u64 = 1 << 24;

fn has_objected(script: &Script) -> bool {
    script.outputs.iter().any(|output| match output {
        Output::Registry { message, .. } => matches!(message, ToRegistry::Object(_)),
        _ => false,
    })
}

#[test]
fn a_branch_that_left_before_a_known_block_is_refused_however_far_it_has_gone() {
    for reboots in [false, true] {
        let mut script = Script::serving();
        let (stamp, header) = (script.stamp, script.header.clone());
        script.commit();
        script.confirm();
        // The next sync covers the mark of that block.
        script.commit();
        script.pass(SECOND);
        (script.stamp, script.header) = (stamp, header);
        script.start_cold(LEAP);
        if reboots {
            script.reboot();
        }
        script.stamp.head.height += 100;
        script.confirm();
        assert_eq!(script.refusal(), Some(Refusal::RegistryRolledBack));
        assert!(has_objected(&script));
    }
}

#[test]
fn a_node_that_has_objected_follows_the_true_disks_and_no_others() {
    for starts_cold in [false, true] {
        let mut script = Script::serving();
        let old = (script.view.clone(), script.stamp, script.header.clone());
        script.commit();
        script.confirm();
        let present = (script.view.clone(), script.stamp, script.header.clone());
        for leap in [LEAP, 2 * LEAP] {
            (script.view, script.stamp, script.header) = old.clone();
            script.start_cold(leap);
            script.stamp.head.height += 100;
            script.confirm();
            assert_eq!(script.refusal(), Some(Refusal::RegistryRolledBack));
        }
        (script.view, script.stamp, script.header) = present;
        if starts_cold {
            script.start_cold(3 * LEAP);
        }
        script.confirm();
        script.commit_in_term();
        script.confirm();
        assert_eq!(script.refusal(), None);
    }
}

#[test]
fn a_view_that_was_seen_on_another_branch_is_remembered_across_a_boot() {
    let mut script = Script::serving();
    let (view, stamp, header) = (script.view.clone(), script.stamp, script.header.clone());
    script.start_cold(LEAP);
    script.confirm();
    script.anchor(&child_of(&header));
    script.confirm();
    script.pass(SECOND);
    (script.view, script.stamp, script.header) = (view, stamp, header);
    script.start_cold(2 * LEAP);
    script.reboot();
    script.confirm();
    assert_eq!(script.refusal(), Some(Refusal::RegistryRolledBack));
}

#[test]
fn after_a_cold_start_reads_wait_for_a_majority_on_the_new_branch_and_keys_do_not() {
    let mut script = Script::serving();
    script.start_cold(LEAP);
    script.confirm();
    assert_eq!(script.refusal(), Some(Refusal::NoMajority));
    assert_eq!(script.node.gate().standing().derive_refusal(), None);
    script.commit_in_term();
    script.confirm();
    assert_eq!(script.refusal(), None);
    assert!(!has_objected(&script));
}

#[test]
fn a_notice_from_another_branch_is_not_believed() {
    let mut script = Script::serving();
    script.start_cold(LEAP);
    script.tell(ToNode::Notice(script.stamp));
    assert!(script.node.gate().counters.term.load(Relaxed) < LEAP);
}

#[test]
fn a_view_of_a_new_branch_is_shown_apart_until_an_anchor_bears_it_out() {
    for is_anchored in [false, true] {
        let mut script = Script::serving();
        let before = script.view.epoch;
        script.start_cold(LEAP);
        script.confirm();
        if is_anchored {
            script.commit_in_term();
            script.confirm();
        }
        script.pass(SECOND);
        let fenced = script.fence();
        let epochs = [fenced.view, fenced.unproven].map(|it| Some(it?.view.epoch));
        match is_anchored {
            true => assert_eq!(epochs, [Some(before + LEAP), None]),
            false => assert_eq!(epochs, [Some(before), Some(before + LEAP)]),
        }
    }
}

#[test]
fn a_node_that_hears_of_anothers_objection_stops_at_once_and_says_why() {
    let mut script = Script::serving();
    script.tell(ToNode::Disputed);
    let refusal = script.node.gate().standing().derive_refusal().cloned();
    assert_eq!(refusal, Some(Refusal::Disputed));
    assert!(!has_objected(&script));
}

#[test]
fn stored_blocks_of_a_lost_branch_do_not_take_the_acks() {
    acks_beside_a_lost_branch(|it| it.start_cold(2 * LEAP), |it| it.start_cold(LEAP));
}

#[test]
fn nor_if_a_recovery_has_passed_their_epoch_and_not_their_term() {
    let lost = |it: &mut Script| {
        it.start_cold(LEAP);
        it.stamp.term += 1 << 41;
    };
    acks_beside_a_lost_branch(lost, |it| recover(it, Cause::Loss));
}

fn acks_beside_a_lost_branch(lost: fn(&mut Script), present: fn(&mut Script)) {
    let mut script = Script::serving();
    let (view, stamp) = (script.view.clone(), script.stamp);
    let first_of_term = |script: &Script| {
        block(Header {
            term: script.stamp.term,
            floor: script.view.epoch,
            ..child_of(&script.header).header().clone()
        })
    };
    lost(&mut script);
    script.confirm();
    script.spread(&first_of_term(&script));
    script.pass(SECOND);
    (script.view, script.stamp) = (view, stamp);
    present(&mut script);
    script.reboot();
    script.confirm();
    script.confirm();
    let present = first_of_term(&script);
    script.spread(&present);
    script.pass(SECOND);
    assert!(script.has_acked(&present));
}

/// A recovery from `Script::start_cold`'s place, which has heard of nothing beyond.
fn recover(script: &mut Script, cause: Cause) {
    script.start_cold(1 << 40);
    (script.view.era, script.stamp.era) = (90, 90);
    let branch = script.view.branches.0.last_mut().unwrap();
    (branch.cause, branch.era) = (cause, 90);
    (branch.weighed.founding, branch.began_ms) = (2000, 2000);
    branch.weighed.heard = vec![script.view.slots[&ME].node];
}

#[test]
fn a_node_keeps_an_unknown_branch_and_is_a_stranger_to_a_later_founding_that_did_not_hear_it() {
    for (cause, was_silent, own_founding) in [
        (Cause::Recovery, true, 1000),
        (Cause::Loss, false, 1000),
        (Cause::Loss, true, 3000),
        (Cause::Loss, true, 1000),
    ] {
        for reboots in [false, true] {
            let mut script = Script::serving();
            let (view, stamp, header) = (script.view.clone(), script.stamp, script.header.clone());
            script.start_cold(LEAP);
            let own = &mut script.view.branches.0[0];
            (own.cause, own.weighed.founding) = (Cause::Loss, own_founding);
            (own.era, script.view.era, script.stamp.era) = (1, 1, 1);
            for _ in 0..3 {
                script.confirm();
                script.commit_in_term();
            }
            script.pass(SECOND);
            (script.view, script.stamp, script.header) = (view, stamp, header);
            recover(&mut script, cause);
            if was_silent {
                script.view.branches.0[0].weighed.heard.clear();
            }
            if reboots {
                script.reboot();
            }
            let before = script.disk.contents();
            script.confirm();
            // A joiner that refuses loses its slot, and gets no second confirm.
            let at_once = script.refusal();
            script.confirm();
            script.pass(SECOND);
            assert_eq!(at_once, script.refusal());
            let refusal = match (cause, was_silent, own_founding) {
                (Cause::Loss, true, 1000) => Refusal::Stranger,
                _ => Refusal::RegistryRolledBack,
            };
            assert_eq!(
                script.refusal(),
                Some(refusal),
                "{cause:?} {own_founding} {reboots}"
            );
            assert!(script.disk.contents()["view"] == before["view"]);
            assert!(script.disk.list_aside().unwrap().is_empty());
        }
    }
}

#[test]
fn a_node_that_missed_a_recovery_gives_up_a_block_or_an_order_only_for_an_accepted_loss() {
    for (cause, has_order, reboots) in [
        (Cause::Recovery, false, false),
        (Cause::Recovery, false, true),
        (Cause::Recovery, true, false),
        (Cause::Recovery, true, true),
        (Cause::Loss, false, true),
        (Cause::Loss, true, false),
    ] {
        let mut script = Script::serving();
        let (view, stamp, header) = (script.view.clone(), script.stamp, script.header.clone());
        for _ in 0..2 {
            match has_order {
                true => script.change_policy(PolicyChange::MinNodes(2)),
                false => script.commit(),
            }
            script.confirm();
            script.pass(SECOND);
        }
        (script.view, script.stamp, script.header) = (view, stamp, header);
        recover(&mut script, cause);
        if reboots {
            script.reboot();
        }
        script.confirm();
        assert_eq!(has_objected(&script), cause == Cause::Recovery);
    }
}

#[test]
fn a_node_whose_admins_a_founding_gave_up_keeps_its_disk() {
    for reboots in [false, true] {
        let mut script = Script::serving();
        let (view, stamp, header) = (script.view.clone(), script.stamp, script.header.clone());
        script.change_policy(PolicyChange::Admins(kedge_core::trust::Succession {
            admins: view.next_admins(Vec::new(), 1),
            signatures: Default::default(),
        }));
        script.confirm();
        script.commit();
        script.confirm();
        script.pass(SECOND);
        (script.view, script.stamp, script.header) = (view, stamp, header);
        recover(&mut script, Cause::Loss);
        if reboots {
            script.reboot();
        }
        script.confirm();
        script.confirm();
        script.pass(SECOND);
        assert_eq!(script.refusal(), Some(Refusal::Stranger));
        assert!(script.disk.list_aside().unwrap().is_empty());
    }
}

#[test]
fn a_founding_does_not_cover_a_branch_whose_leap_landed_beside_one_that_it_knew() {
    let mut script = Script::serving();
    let (view, stamp, header) = (script.view.clone(), script.stamp, script.header.clone());
    script.start_cold(LEAP + 1000);
    for _ in 0..3 {
        script.confirm();
        script.commit_in_term();
    }
    script.pass(SECOND);
    (script.view, script.stamp, script.header) = (view, stamp, header);
    script.start_cold(LEAP);
    recover(&mut script, Cause::Loss);
    script.confirm();
    assert!(has_objected(&script));
}

#[test]
fn a_node_objects_to_a_later_era_with_a_lower_epoch_in_words_that_the_last_release_reads() {
    let mut script = Script::serving();
    let (mut view, stamp) = (script.view.clone(), script.stamp);
    script.start_cold(1 << 30);
    script.confirm();
    script.commit_in_term();
    script.confirm();
    script.pass(SECOND);
    view.epoch += 1 << 20;
    (view.format, view.era) = (Format::OLDEST, 1);
    (script.stamp, script.view) = (stamp, view);
    (script.stamp.era, script.stamp.epoch) = (1, script.view.epoch);
    script.reboot();
    script.confirm();
    assert!(has_objected(&script));
    for output in &script.outputs {
        if let Output::Registry {
            message: objection @ ToRegistry::Object(_),
            ..
        } = output
        {
            assert!(Format::needed_by(objection) <= Format::OLDEST);
        }
    }
}

#[test]
fn a_node_objects_to_a_registry_that_has_forgotten_its_disks_keys() {
    let mut script = Script::serving();
    let (view, stamp) = (script.view.clone(), script.stamp);
    script.start_cold(LEAP);
    script.change(Change::RotateKeys);
    script.confirm();
    script.admit(2);
    script.pass(6 * SECOND);
    (script.view, script.stamp) = (view, stamp);
    script.start_cold(2 * LEAP);
    script.reboot();
    script.confirm();
    assert!(has_objected(&script));
    let fenced = script.fence();
    assert_eq!(fenced.keying.map(|it| it.generation), Some(1));
    assert_eq!(fenced.disk, None);
}

#[test]
fn nothing_is_written_under_a_key_before_its_note() {
    let mut script = Script::serving();
    let secret = script.disk.contents()["secret"].clone();
    script.stuck_file = Some("keys");
    script.change(Change::RotateKeys);
    script.admit(2);
    let block = child_of(&script.header);
    script.confirm();
    script.spread(&block);
    script.pass(6 * SECOND);
    assert!(!script.has_acked(&block) && script.disk.contents()["secret"] == secret);
}

#[test]
fn a_node_that_waits_for_a_slot_tells_what_it_remembers() {
    let mut script = Script::serving();
    script.tell(ToNode::Denied(Refusal::Waiting));
    assert!(has_objected(&script));
}

fn opens_with_the_first_key(script: &Script) -> bool {
    let first = [kedge_node::disk_key(&key(4), &key(6))];
    kedge_node::stored_secret(&*script.disk, &first).is_some()
}

#[test]
fn nothing_is_written_under_the_keys_of_a_registry_that_was_not_checked() {
    for reboots in [false, true] {
        let mut script = Script::serving();
        if reboots {
            script.reboot();
        }
        script.admit(2);
        script.pass(6 * SECOND);
        assert!(opens_with_the_first_key(&script));
        script.confirm();
        script.commit();
        script.confirm();
        script.commit();
        script.pass(6 * SECOND);
        script.reboot();
        assert!(script.fence().disk.unwrap().tip == Some(script.header.clone()));
    }
}

#[test]
fn a_disk_whose_keys_a_recovery_gave_up_is_set_aside_whole() {
    for reboots in [false, true] {
        let mut script = Script::serving();
        let (view, stamp, header) = (script.view.clone(), script.stamp, script.header.clone());
        script.change(Change::RotateKeys);
        script.confirm();
        script.admit(2);
        script.commit();
        script.confirm();
        script.pass(6 * SECOND);
        let mut before = script.disk.contents();
        before.retain(|name, _| !name.starts_with("mark-"));
        (script.view, script.stamp, script.header) = (view, stamp, header);
        recover(&mut script, Cause::Loss);
        if reboots {
            script.reboot();
        }
        script.confirm();
        script.pass(SECOND);
        assert!(
            script.disk.list_aside().unwrap().is_empty(),
            "it runs alone"
        );
        script.spread(&child_of(&script.header));
        script.pass(SECOND);
        let labels = script.disk.list_aside().unwrap();
        assert_eq!(labels.len(), 1, "{labels:?}");
        assert_eq!(script.disk.aside(&labels[0]).unwrap().contents(), before);
        let now = script.disk.contents();
        assert!(now["keys"] != before["keys"]);
        assert!(
            !now.keys()
                .any(|it| it.starts_with("log") && before.contains_key(it))
        );
        assert!(reboots || opens_with_the_first_key(&script));
    }
}

#[test]
fn a_guard_of_another_history_is_dropped_with_its_keys() {
    for was_followed in [false, true] {
        let mut script = Script::serving();
        let (view, stamp, header) = (script.view.clone(), script.stamp, script.header.clone());
        let custody = |change| Change::Policy(PolicyChange::Custody(change));
        let leaver = RootChange::Depart(NodeId([9; 16]));
        script.change(custody(CustodyChange::Roots(leaver)));
        script.change(custody(CustodyChange::Guard(script.view.guard().unwrap())));
        script.admit(1);
        if was_followed {
            script.confirm();
            script.pass(6 * SECOND);
        }
        assert_eq!(script.node.guards().len(), 1);
        (script.view, script.stamp, script.header) = (view, stamp, header);
        if was_followed {
            recover(&mut script, Cause::Loss);
        }
        script.confirm();
        script.spread(&child_of(&script.header));
        script.pass(6 * SECOND);
        assert!(script.node.guards().is_empty() && opens_with_the_first_key(&script));
        if !was_followed {
            script.confirm();
            script.commit();
            script.confirm();
            assert_eq!(script.refusal(), None);
        }
    }
}

/// A node hears old disks whose history has other keys, and then a loss that has given that history up.
fn glimpses_old_disks(on_probation: impl Fn(&mut Script)) -> Script {
    let mut script = Script::serving();
    let (view, stamp, header) = (script.view.clone(), script.stamp, script.header.clone());
    script.change(Change::RotateKeys);
    script.start_cold(LEAP);
    script.start_cold(LEAP);
    on_probation(&mut script);
    script.confirm();
    script.admit(2);
    script.pass(SECOND);
    (script.view, script.stamp, script.header) = (view, stamp, header);
    recover(&mut script, Cause::Loss);
    script
}

#[test]
fn a_probation_that_nobody_bore_out_gives_a_node_nothing_to_object_with() {
    for reboots in [false, true] {
        let mut script = glimpses_old_disks(|_| {});
        if reboots {
            script.reboot();
        }
        script.confirm();
        script.confirm();
        assert!(!has_objected(&script));
        let noted = script.fence().keying.unwrap();
        assert!(script.view.has_left(&noted.given_at));
    }
}

#[test]
fn a_probation_with_a_revocation_or_a_block_of_its_own_does() {
    let revoke = |script: &mut Script| {
        let (at, revoked) = (Moment::of(1), true);
        let subject = Subject::Node(NodeId([9; 16]));
        script.change_policy(PolicyChange::Standing(subject, Standing { at, revoked }));
    };
    let store = |script: &mut Script| {
        script.confirm();
        script.admit(2);
        script.commit_in_term();
    };
    for mut script in [glimpses_old_disks(revoke), glimpses_old_disks(store)] {
        script.confirm();
        assert!(has_objected(&script));
    }
}

#[test]
fn a_node_that_has_heard_old_disks_follows_the_true_ones_or_asks_for_a_restart() {
    for (leap, must_restart) in [(3 * LEAP, false), (LEAP, true)] {
        let mut script = Script::serving();
        let (view, stamp) = (script.view.clone(), script.stamp);
        script.start_cold(2 * LEAP);
        script.confirm();
        (script.view, script.stamp) = (view, stamp);
        script.start_cold(leap);
        script.confirm();
        script.confirm();
        assert!(!has_objected(&script), "it objects to the true disks");
        assert_eq!(
            matches!(script.refusal(), Some(Refusal::Rejected(_))),
            must_restart
        );
        if must_restart {
            script.reboot();
            script.confirm();
            script.confirm();
        }
        script.commit_in_term();
        script.confirm();
        assert_eq!(script.refusal(), None);
    }
}

/// The node's history anchors an order at this time. A founding at 2000 has not heard it, but may know its branch.
fn served_at(time_ms: u64, is_branch_known: bool) -> Script {
    let mut script = Script::serving();
    let (view, stamp, header) = (script.view.clone(), script.stamp, script.header.clone());
    if !is_branch_known {
        script.start_cold(LEAP);
    }
    script.stamp.time_ms = time_ms;
    script.change_policy(PolicyChange::MinNodes(2));
    for _ in 0..3 {
        script.confirm();
        script.commit_in_term();
    }
    script.pass(SECOND);
    (script.view, script.stamp, script.header) = (view, stamp, header);
    recover(&mut script, Cause::Loss);
    script.view.branches.0[0].weighed.heard.clear();
    script
}

fn stops_the_cluster(script: &Script) -> bool {
    let node = script.view.slots[&ME].node;
    script.outputs.iter().any(|output| {
        matches!(output, Output::Registry { message: ToRegistry::Object(seen), .. }
            if script.view.relate(&node, seen) == kedge_core::foundings::Relation::Forked)
    })
}

#[test]
fn a_founding_covers_nothing_that_was_anchored_after_it() {
    for (time_ms, is_branch_known) in [(1000, false), (1000, true), (3000, false), (3000, true)] {
        for (reboots, loses_view) in [(false, false), (true, false), (true, true)] {
            let mut script = served_at(time_ms, is_branch_known);
            if loses_view {
                script.disk.remove("view").unwrap();
            }
            if reboots {
                script.reboot();
            }
            script.confirm();
            script.confirm();
            let case = (time_ms, is_branch_known, reboots, loses_view);
            assert_eq!(stops_the_cluster(&script), time_ms > 2000, "{case:?}");
        }
    }
}

#[test]
fn nor_does_it_if_the_node_is_turned_away() {
    for time_ms in [1000, 3000] {
        let mut script = served_at(time_ms, false);
        script.reboot();
        script.tell(ToNode::Denied(Refusal::Rejected("a full cap".into())));
        assert_eq!(stops_the_cluster(&script), time_ms > 2000);
    }
}

#[test]
fn a_process_that_has_left_takes_no_slot_again_and_still_tells_what_it_remembers() {
    for refusal in [Refusal::Removed, Refusal::Replaced] {
        let mut script = Script::serving();
        script.tell(ToNode::Denied(refusal.clone()));
        script.pass(SECOND);
        script.outputs.clear();
        script.admit(1);
        script.tell(ToNode::Denied(Refusal::Registering));
        assert!(has_objected(&script));
        assert_eq!(script.refusal(), Some(refusal));
    }
}
