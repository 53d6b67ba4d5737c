//! What a node keeps when a recovery, a copy or a second genesis would take its data.

use kedge_core::{
    branches::{Cause, Extent, TermEnd},
    ids::Hash,
    log::{Block, Digest, ERA_SHIFT, Header},
    session::{Admission, ToNode, ToRegistry},
    status::Refusal,
    view::{Change, SecretState},
};
use kedge_node::{Answer, Ask, Message, Output};
use kedge_store::Disk;

use kedge_testkit::{script::*, store};

fn labels(script: &Script) -> Vec<String> {
    script.disk.list_aside().unwrap()
}

/// A child of the anchored head that says it leads to another state.
fn with_writes(script: &Script) -> Block {
    block(Header {
        digest: Digest([7; 16]),
        ..child_of(&script.header).header().clone()
    })
}

/// Resumes from the anchored head.
fn recover(script: &mut Script) {
    script.view.era += 1;
    script.stamp.era += 1;
    script.replace(OTHER);
    script.confirm();
    script.pass(SECOND);
}

#[test]
fn writes_that_a_recovery_leaves_out_stay_set_aside() {
    for has_more in [false, true] {
        let mut script = Script::serving();
        if has_more {
            script.spread(&with_writes(&script));
        }
        recover(&mut script);
        let labels = labels(&script);
        assert_eq!(labels.len(), usize::from(has_more));
        for label in labels {
            let names = script.disk.aside(&label).unwrap().list().unwrap();
            assert!(names.contains(&"secret".into()) && names.len() > 2);
        }
    }
}

/// Lists a recovery from the anchored head, whose chain leaves the present term at `height`.
pub fn list_recovery(script: &mut Script, height: u64) {
    let term = script.stamp.term;
    script.start_cold(1 << 21);
    script.view.era += 1;
    script.stamp.era += 1;
    let branch = script.view.branches.0.last_mut().unwrap();
    (branch.cause, branch.era) = (Cause::Recovery, script.view.era);
    branch.first_version = u64::from(branch.era) << ERA_SHIFT;
    branch.weighed.chain = vec![TermEnd { term, height }];
    branch.weighed.extents = vec![Extent::of(&branch.after)];
}

#[test]
fn a_node_that_was_off_keeps_only_a_state_that_a_recovery_may_have_lost() {
    let keeps = |chains_end_at: &[u64]| {
        let mut script = Script::serving();
        let last = with_writes(&script);
        assert_eq!(last.head().height, 2);
        script.spread(&last);
        script.anchor(&block(Header {
            height: 100,
            ..script.header.clone()
        }));
        (chains_end_at.iter()).for_each(|&it| list_recovery(&mut script, it));
        script.replace(OTHER);
        script.confirm();
        script.pass(SECOND);
        labels(&script).iter().any(|it| it.starts_with("recovery-"))
    };
    assert!(!keeps(&[100]) && !keeps(&[2]) && !keeps(&[100, 100]));
    assert!(keeps(&[1]) && keeps(&[100, 1]) && keeps(&[1, 100]));
}

#[test]
fn a_node_that_copies_does_not_keep_the_very_state_that_a_recovery_went_on_from() {
    let mut script = Script::serving();
    let last = with_writes(&script);
    script.spread(&last);
    script.anchor(&last);
    list_recovery(&mut script, last.head().height);
    script.replace(OTHER);
    script.anchor(&block(Header {
        height: 100,
        digest: Digest::default(),
        ..script.header.clone()
    }));
    script.confirm();
    let (peer, id, _) = script.await_question();
    let answer = Answer::CopyFrom(script.header.clone());
    script.hear(peer, Message::Answer { id, answer });
    script.commit_in_term();
    script.pass(SECOND);
    assert!(script.has_acked(&block(script.header.clone())));
    assert!(labels(&script).is_empty(), "its old state stays");
}

#[test]
fn a_state_stays_set_aside_until_the_copy_over_it_is_whole() {
    for is_complete in [false, true] {
        let mut script = Script::serving();
        let mut far = with_writes(&script).header().clone();
        far.height += 100;
        if is_complete {
            far.digest = Digest::default();
        }
        script.anchor(&block(far));
        script.confirm();
        let ((peer, id, _), answer) = (
            script.await_question(),
            Answer::CopyFrom(script.header.clone()),
        );
        script.hear(peer, Message::Answer { id, answer });
        script.pass(SECOND);
        let expected: &[&str] = if is_complete { &[] } else { &["copy-0-1"] };
        assert_eq!(labels(&script), expected);
    }
}

#[test]
fn the_state_before_a_copy_goes_once_the_new_one_is_durable_although_blocks_keep_coming() {
    let mut script = Script::serving();
    let mut far = child_of(&script.header).header().clone();
    far.height += 100;
    script.anchor(&block(far));
    script.confirm();
    let (peer, id, _) = script.await_question();
    script.held_syncs = Some(Vec::new());
    let answer = Answer::CopyFrom(script.header.clone());
    script.hear(peer, Message::Answer { id, answer });
    let counts = [(); 4].map(|()| {
        script.commit();
        script.finish_syncs();
        script.pass(MOMENT);
        labels(&script).len()
    });
    assert_eq!(counts[3], 0, "{counts:?}");
}

#[test]
fn a_state_that_has_no_room_aside_is_given_up_only_for_a_copy_that_a_peer_answers() {
    for is_answered in [false, true] {
        let (mut script, truth) = (Script::serving(), store::history(300, 1));
        let source = store::Node::with(1, &truth);
        script.disk.set_size(script.disk.used_bytes());
        script.pass(2 * SECOND);
        script.anchor(truth.last());
        script.confirm();
        script.disk.set_full(true);
        for _ in 0..300 {
            script.pass(MOMENT);
            let asked = Vec::from_iter(script.sent().filter_map(|(to, it)| match it {
                Message::Ask { id, ask } => Some((to, *id, ask.clone())),
                _ => None,
            }));
            script.outputs.clear();
            for (peer, id, ask) in asked {
                let answer = match ask {
                    Ask::Blocks { .. } => Answer::CopyFrom(script.header.clone()),
                    Ask::Piece { request, .. } if is_answered => {
                        Answer::Piece(source.answer(&request).unwrap().0)
                    }
                    _ => continue,
                };
                script.hear(peer, Message::Answer { id, answer });
            }
        }
        // Whatever it still means to set aside, it now can.
        script.disk.set_size(1 << 30);
        script.pass(2 * SECOND);
        script.disk.set_full(false);
        script.pass(SECOND);
        assert_eq!(labels(&script).is_empty(), is_answered);
    }
}

#[test]
fn a_node_reports_what_stays_set_aside() {
    let mut script = Script::serving();
    script.spread(&with_writes(&script));
    recover(&mut script);
    script.pass(2 * SECOND);
    let asides = script.await_new(|output| match output {
        Output::Registry {
            message: ToRegistry::Confirm(confirm),
            ..
        } => Some(confirm.report.as_ref()?.asides),
        _ => None,
    });
    assert_eq!(asides, 1);
}

#[test]
fn a_view_with_another_secret_is_refused_in_any_era_and_replaces_nothing() {
    let mut script = Script::serving();
    let first = script.view.secret;
    let (generation, hash) = (0, Hash::of_bytes(b"another"));
    script.change(Change::Secret(SecretState::Anchored { generation, hash }));
    recover(&mut script);
    script.commit();
    script.confirm();
    assert_eq!(script.refusal(), Some(Refusal::RegistryRolledBack));
    assert_eq!(
        script.node.gate().standing().view.as_ref().unwrap().secret,
        first
    );
    assert_eq!(script.fence().view.unwrap().view.secret, first);
}

#[test]
fn a_disk_that_needs_newer_keys_than_a_restored_registry_gave_is_read_once_they_come() {
    let mut script = Script::serving();
    let admit = |script: &mut Script| {
        let (node_keys, certificate) = (vec![key(6), key(7)], Vec::new());
        script.tell(ToNode::Admitted(Admission {
            proof: None,
            audit_head: None,
            audit_keys: Vec::new(),
            deposit: None,
            guards: Vec::new(),
            later: Vec::new(),
            is_format_4: false,
            node_keys,
            certificate,
        }));
    };
    script.change(Change::RotateKeys);
    script.confirm();
    admit(&mut script);
    script.commit();
    script.pass(6 * SECOND);
    for name in ["view", "keys"] {
        kedge_store::Disk::remove(&*script.disk, name).unwrap();
    }
    script.reboot();
    assert_eq!(script.fence().disk.unwrap().tip, None);
    admit(&mut script);
    assert_eq!(
        script.fence().disk.unwrap().tip,
        Some(script.header.clone())
    );
}

#[test]
fn a_node_that_knows_of_keys_it_was_not_given_does_not_call_its_disk_empty() {
    let mut script = Script::serving();
    let admit = |script: &mut Script| {
        script.tell(ToNode::Admitted(Admission {
            proof: None,
            audit_head: None,
            audit_keys: Vec::new(),
            deposit: None,
            guards: Vec::new(),
            later: Vec::new(),
            is_format_4: false,
            node_keys: vec![key(6), key(7)],
            certificate: Vec::new(),
        }));
    };
    script.change(Change::RotateKeys);
    script.confirm();
    admit(&mut script);
    script.commit();
    script.pass(6 * SECOND);
    script.reboot();
    assert!(script.fence().disk.is_none());
    admit(&mut script);
    let tip = script.fence().disk.unwrap().tip;
    assert_eq!(tip, Some(script.header.clone()));
}

#[test]
fn what_is_stored_under_a_guard_opens_only_with_that_guard() {
    use kedge_core::{
        custody::CustodyChange, ids::NodeId, policy::PolicyChange, roots::RootChange, view::View,
    };
    let mut script = Script::serving();
    let before = script.header.clone();
    let departure = CustodyChange::Roots(RootChange::Depart(NodeId([9; 16])));
    script.change_policy(PolicyChange::Custody(departure));
    let guard = script.view.guard().unwrap();
    script.change_policy(PolicyChange::Custody(CustodyChange::Guard(guard)));
    script.confirm();
    script.commit();
    script.pass(6 * SECOND);
    assert_ne!(script.header, before);
    let bare = [kedge_node::disk_key(&key(4), &key(6))];
    let last = kedge_store::last_applied(&*script.disk, &bare).ok();
    assert_ne!(last.as_ref(), Some(&script.header));
    assert!(kedge_node::stored_secret(&*script.disk, &bare).is_none());

    let guarded = script.view.clone();
    script.view.policy = View::first(&kedge_testkit::script::root()).policy;
    script.reboot();
    assert!(
        script.fence().disk.is_none(),
        "it calls its disk empty, or opens it"
    );
    script.view = guarded;
    script.reboot();
    assert_eq!(
        script.fence().disk.unwrap().tip,
        Some(script.header.clone())
    );
}
