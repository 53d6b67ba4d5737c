//! A registry that has been rolled back, and what a node tells the recovery.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use kedge_core::{
    ids::NodeId,
    log::Header,
    policy::{Moment, PolicyChange, Standing, Subject},
    session::{Confirmed, Stamp, TermEnd, ToNode},
    status::Refusal,
    view::{SignedView, ViewUpdate},
};

use kedge_testkit::script::*;

const ROLLED_BACK: Option<Refusal> = Some(Refusal::RegistryRolledBack);

#[test]
fn a_confirm_that_is_behind_what_was_seen_stops_the_node() {
    let mut script = Script::serving();
    let old = script.stamp;
    script.commit();
    script.confirm();
    script.stamp = old;
    script.confirm();
    assert_eq!(script.refusal(), ROLLED_BACK);
}

#[test]
fn a_notice_of_a_new_term_from_an_older_head_is_not_believed() {
    let mut script = Script::serving();
    let old = script.stamp;
    script.commit();
    script.confirm();
    for (stamp, believed) in [(old, 1), (script.stamp, 2)] {
        script.tell(ToNode::Notice(Stamp { term: 2, ..stamp }));
        assert_eq!(
            script.node.gate().counters.term.load(Relaxed).max(1),
            believed
        );
    }
}

#[test]
fn a_view_that_the_registry_did_not_sign_is_ignored() {
    let mut script = Script::serving();
    let epoch = |script: &Script| script.node.gate().standing().view.as_ref().unwrap().epoch;
    script.replace(OTHER);
    let forged = script.signed_view(&key(9));
    confirm_with(&mut script, forged);
    assert_eq!(epoch(&script), script.view.epoch - 1);

    script.confirm();
    assert_eq!(epoch(&script), script.view.epoch);
}

#[test]
fn a_view_other_than_the_sealed_one_is_a_fork() {
    let mut script = Script::serving();
    let before = script.view.clone();
    script.replace(OTHER);
    let seal = script.signed_view(&key(2)).seal;
    script.view = before;
    script.replace(SEQUENCER);
    let view = Arc::new(script.view.clone());
    confirm_with(&mut script, SignedView { view, seal });
    assert_eq!(script.refusal(), ROLLED_BACK);
}

#[test]
fn a_newer_view_that_has_lost_a_revocation_is_a_fork() {
    let mut script = Script::serving();
    let before = script.view.clone();
    let (node, at) = (Subject::Node(NodeId([9; 16])), Moment::default());
    script.change_policy(PolicyChange::Standing(node, Standing { at, revoked: true }));
    script.confirm();
    script.view = before;
    script.replace(OTHER);
    script.replace(OTHER);
    script.confirm();
    assert_eq!(script.refusal(), ROLLED_BACK);
}

#[test]
fn a_view_that_seats_this_boot_in_an_epoch_that_the_last_boot_saw_is_a_fork() {
    let mut script = Script::serving();
    let before = script.view.clone();
    script.replace(OTHER);
    script.confirm();
    script.view = before;
    script.reboot();
    script.replace(SEQUENCER);
    script.confirm();
    assert_eq!(script.refusal(), ROLLED_BACK);
}

#[test]
fn the_view_kept_for_a_recovery_is_replaced_only_after_a_new_anchor() {
    for is_anchored in [false, true] {
        let mut script = Script::serving();
        let before = script.view.epoch;
        script.start_cold(1 << 24);
        script.reboot();
        script.confirm();
        if is_anchored {
            script.commit_in_term();
        }
        script.confirm();
        let kept = script.fence().view.unwrap().view.epoch;
        assert_eq!(kept, [before, script.view.epoch][usize::from(is_anchored)]);
    }
}

#[test]
fn a_view_needs_no_new_anchor_if_the_registry_has_never_started_cold() {
    let mut script = Script::serving();
    script.reboot();
    script.confirm();
    assert_eq!(script.fence().view.unwrap().view.epoch, script.view.epoch);
}

#[test]
fn a_fenced_node_reports_as_anchored_only_what_its_tip_extends() {
    let mut script = Script::serving();
    let applied = script.header.clone();
    script.anchor(&child_of(&applied));
    script.confirm();
    let report = script.fence();
    assert_eq!(report.stamp.unwrap().head, script.stamp.head);
    let disk = report.disk.unwrap();
    assert_eq!((disk.anchored, disk.tip), (applied.head(), Some(applied)));
}

#[test]
fn a_block_that_its_term_outlived_is_given_up_but_offered_to_a_recovery() {
    let mut script = Script::serving();
    let outlived = child_of(&script.header);
    script.spread(&outlived);
    script.begin_term(OTHER);
    let late = child_of(outlived.header());
    script.spread(&late);
    script.pass(SECOND);
    assert!(!script.has_acked(&late));
    let tip = script.fence().disk.unwrap().tip.unwrap();
    assert_eq!(tip, *late.header());
}

#[test]
fn a_fenced_node_says_where_the_earlier_terms_end_on_its_chain() {
    let mut script = Script::serving();
    let mut ends = Vec::new();
    for length in [7, 0, 2] {
        (0..length).for_each(|_| script.commit());
        let Header { term, height, .. } = script.header;
        ends.insert(0, TermEnd { term, height });
        script.begin_term(SEQUENCER);
        let first = block(Header {
            term: script.stamp.term,
            ..child_of(&script.header).header().clone()
        });
        script.spread(&first);
        if ends.len() < 3 {
            script.anchor(&first);
        }
    }
    assert_eq!(script.fence().disk.unwrap().term_ends[..3], ends);
}

fn confirm_with(script: &mut Script, view: SignedView) {
    let round = script.await_round();
    script.answer(Confirmed {
        view: Some(ViewUpdate::Whole(view)),
        ..script.confirmed(round)
    });
}

#[test]
fn a_head_from_a_term_that_only_the_tree_has_told_of_is_reported_with_that_term() {
    let mut script = Script::serving();
    script.stamp.term += 1;
    let next = block(Header {
        term: script.stamp.term,
        ..child_of(&script.header).header().clone()
    });
    script.anchor(&next);
    script.spread(&next);
    let stamp = script.fence().stamp.unwrap();
    assert_eq!((stamp.term, stamp.head), (script.stamp.term, next.head()));
}

#[test]
fn a_node_asks_for_a_new_certificate_every_hour() {
    let mut script = Script::serving();
    assert!(!asks_for_a_certificate(&mut script));
    script.now += 3600 * SECOND;
    assert!(asks_for_a_certificate(&mut script));
}

#[test]
fn a_node_renews_its_certificate_when_cluster_time_is_set_either_way() {
    const DAY_MS: u64 = 86_400_000;
    for (time_ms, renews) in [
        (50 * DAY_MS + 1000, false),
        (DAY_MS, true),
        (100 * DAY_MS, true),
    ] {
        let mut script = Script::serving();
        script.stamp.time_ms = 50 * DAY_MS;
        script.confirm();
        script.stamp.time_ms = time_ms;
        script.confirm();
        assert_eq!(asks_for_a_certificate(&mut script), renews);
    }
}

#[test]
fn a_node_asks_for_a_proof_of_each_new_branch() {
    let mut script = Script::serving();
    script.start_cold(1 << 21);
    script.confirm();
    assert!(asks_for_a_certificate(&mut script));
    script.admit(1);
    script.outputs.clear();
    assert!(!asks_for_a_certificate(&mut script));
}

#[test]
fn a_node_shows_no_proof_of_a_probation_that_no_block_has_followed() {
    let mut script = Script::serving();
    let proven = script.view.branches.id_at(script.view.epoch);
    script.start_cold(1 << 21);
    script.reboot();
    script.confirm();
    script.pass(SECOND);
    // A block from before the cold start is still marked meanwhile.
    script.commit();
    script.pass(SECOND);
    assert_eq!(branch_of_its_proof(&mut script), Some(proven));
}

/// As after an accepted loss of the raise. The node then has to show its view.
#[test]
fn a_node_drops_its_proof_once_it_follows_a_history_that_gives_none() {
    let mut script = Script::serving();
    script.view.format = kedge_core::format::Format::V6;
    script.start_cold(1 << 21);
    script.reboot();
    script.confirm();
    for _ in 0..2 {
        script.commit_in_term();
        script.confirm();
    }
    script.pass(SECOND);
    assert_eq!(branch_of_its_proof(&mut script), None);
}

/// Revokes the node, so that it shows it.
fn branch_of_its_proof(script: &mut Script) -> Option<kedge_core::branches::BranchId> {
    script.tell(ToNode::Denied(kedge_core::status::Refusal::Revoked));
    script.outputs.iter().find_map(|it| match it {
        kedge_node::Output::Registry {
            message: kedge_core::session::ToRegistry::Prove(proof),
            ..
        } => proof.seating.view.branch,
        _ => None,
    })
}

#[test]
fn at_format_6_a_restored_node_appeals_with_its_view() {
    use kedge_core::{format::Format, policy::*, session::ToRegistry};
    let mut script = Script::serving_at(Format::V6);
    let (at, revoked) = (Moment::of(1), false);
    let itself = Subject::Node(script.view.slots[&0].node);
    script.change_policy(PolicyChange::Standing(itself, Standing { at, revoked }));
    script.confirm();
    script.outputs.clear();
    script.tell(ToNode::Denied(kedge_core::status::Refusal::Revoked));
    let told = Vec::from_iter(script.outputs.iter().filter_map(|it| match it {
        kedge_node::Output::Registry { message, .. } => Some(message),
        _ => None,
    }));
    assert!((told.iter()).any(|it| matches!(it, ToRegistry::Fenced(it) if it.is_appeal())));
    assert!(!told.iter().any(|it| matches!(it, ToRegistry::Prove(_))));
}

fn asks_for_a_certificate(script: &mut Script) -> bool {
    let (id, nonce, ready) = (0, Default::default(), true);
    (0..3).for_each(|slot| {
        script.handle(kedge_node::Event::Registry {
            slot,
            message: ToNode::Pong { id, nonce, ready },
        })
    });
    script.pass(SECOND);
    script
        .outputs
        .iter()
        .any(|it| matches!(it, kedge_node::Output::Attest(_)))
}
