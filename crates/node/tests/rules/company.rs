//! Who counts as company when no block can be stored.

use kedge_core::{
    crypto::SigningKey,
    ids::{NodeId, Nonce},
    lease::{Lease, LeaseTerms, Roster, nonce_leaf},
    policy::{Moment, PolicyChange, Standing, Subject},
    session::{Confirmed, Links, Reach, ToNode, ToRegistry},
    status::Refusal,
};
use kedge_node::{Event, Message, Output, Reply, Request};

use kedge_testkit::script::*;

#[test]
fn a_node_makes_a_majority_only_for_keys_before_its_disk_is_checked_and_none_once_it_is_fenced() {
    let mut script = Script::serving();
    assert!(answers_a_ping(&mut script));
    script.reboot();
    assert!(!answers_a_ping(&mut script));
    // The first round starts before the disk has been read.
    script.answer(script.confirmed(1));
    assert!(next_links(&mut script).is_unchecked);
    script.confirm();
    assert!(!next_links(&mut script).is_unchecked);
    assert!(answers_a_ping(&mut script));
    script.fence();
    assert!(!answers_a_ping(&mut script));
}

#[test]
fn a_node_tells_its_watches_of_a_state_that_it_did_not_reach_by_blocks() {
    let mut script = Script::serving();
    script.reboot();
    let is_skip = |output: &Output| matches!(output, Output::Skipped(_));
    assert_eq!(script.outputs.iter().filter(|it| is_skip(it)).count(), 1);
    script.confirm();
    script.commit();
    script.confirm();
    assert_eq!(script.outputs.iter().filter(|it| is_skip(it)).count(), 1);
}

#[test]
fn a_majority_for_keys_lets_no_node_read() {
    let mut script = Script::serving();
    script.reboot();
    (0..2).for_each(|_| script.confirm());
    for is_for_keys_only in [true, false] {
        let reach = Reach {
            id: next_links(&mut script).id,
            seats: Default::default(),
            is_for_keys_only,
            remembered: None,
        };
        script.tell(ToNode::Reach(reach));
        assert_eq!(script.node.gate().standing().derive_refusal(), None);
        assert_eq!(
            script.refusal(),
            is_for_keys_only.then_some(Refusal::NoMajority)
        );
    }
}

#[test]
fn a_node_whose_store_is_opening_gives_no_keys_under_a_registry_that_is_behind_its_log() {
    for is_rolled_back in [false, true] {
        let mut script = Script::serving();
        let (view, stamp) = (script.view.clone(), script.stamp);
        let saved_view = script.disk.contents()["view"].clone();
        let (node, at) = (Subject::Node(NodeId([9; 16])), Moment::default());
        script.change_policy(PolicyChange::Standing(node, Standing { at, revoked: true }));
        for _ in 0..2 {
            script.commit();
            script.confirm();
        }
        // As if it had died before it saved the view with the revocation.
        script.disk.plant("view", saved_view);
        if is_rolled_back {
            (script.view, script.stamp) = (view, stamp);
        }
        script.is_slow_to_open = true;
        script.reboot();
        script.answer(script.confirmed(1));
        script.pass(SECOND);
        script.tell(ToNode::Reach(Reach {
            id: script.now.as_micros() as u64,
            seats: Default::default(),
            is_for_keys_only: true,
            remembered: None,
        }));
        let refusal = is_rolled_back.then_some(&Refusal::RegistryRolledBack);
        assert_eq!(script.node.gate().standing().derive_refusal(), refusal);
        assert_eq!(answers_a_ping(&mut script), !is_rolled_back);
    }
}

#[test]
fn a_node_that_could_not_read_its_log_gives_no_keys_before_its_store_opens() {
    let mut script = Script::serving();
    script.is_slow_to_open = true;
    script.disk.set_unlistable(true);
    script.reboot();
    script.confirm();
    script.tell(ToNode::Reach(Reach {
        id: script.now.as_micros() as u64,
        seats: Default::default(),
        is_for_keys_only: true,
        remembered: None,
    }));
    let standing = script.node.gate().standing();
    assert_eq!(standing.derive_refusal(), Some(&Refusal::Opening));
    assert!(!answers_a_ping(&mut script));
}

/// Nor does one new proof count: a peer whose clock stands still may have made it of an old anchor.
#[test]
fn a_pong_that_comes_late_does_not_pass_an_old_anchor_off_as_new() {
    let mut script = Script::serving();
    let early = next_links(&mut script).id;
    while script.refusal().is_none() {
        script.confirm();
    }
    let late = next_links(&mut script).id;
    for (id, anchors, serves) in [
        (late, 0, false),
        (late + 1, 4, false),
        (early, 5, false),
        (late + 2, 6, true),
    ] {
        let detours = None;
        script.hear(
            script.process(OTHER),
            Message::Pong {
                id,
                anchors,
                detours,
            },
        );
        assert_eq!(
            script.refusal().is_none(),
            serves,
            "after {anchors} anchors"
        );
    }
}

#[test]
fn the_round_that_ends_an_outage_brings_the_leases_and_they_wait_for_a_majority() {
    let (mut script, nonce) = (Script::serving(), Nonce([7; 16]));
    script.pass(10 * SECOND);
    script.handle(Event::Request(Request::Confirm {
        token: 1,
        read: false,
        nonces: Some(nonce_leaf(&nonce)),
    }));
    // Its first rounds are lost.
    script.pass(SECOND);
    let (id, nonces) = script.await_new(|output| match output {
        Output::Registry {
            message: ToRegistry::Confirm(confirm),
            ..
        } => Some((confirm.id, confirm.nonces.unwrap())),
        _ => None,
    });
    let terms = LeaseTerms {
        nonces,
        era: 0,
        epoch: script.view.epoch,
        height: script.stamp.head.height,
        roster: Roster::of(&script.view).hash(),
    };
    let (registry, cluster) = (SigningKey::from_seed(&key(2)), root().cluster());
    let (terms, path) = (registry.sign(&cluster, terms), Default::default());
    let lease = Some(Lease {
        terms,
        path,
        later: Vec::new(),
    });
    script.answer(Confirmed {
        lease,
        ..script.confirmed(id)
    });
    assert_eq!(script.refusal(), Some(Refusal::NoMajority));
    assert_eq!(script.replies().count(), 0);

    let reach = Reach {
        id: next_links(&mut script).id,
        seats: Default::default(),
        is_for_keys_only: false,
        remembered: None,
    };
    script.tell(ToNode::Reach(reach));
    let Some(Reply::Confirmed {
        result: Ok(permit), ..
    }) = script.replies().next()
    else {
        panic!("the lease still waits");
    };
    let (lease, _) = permit.lease.as_ref().unwrap();
    assert!(lease.verify(&nonce, &registry.public(), &cluster).is_ok());
}

fn next_links(script: &mut Script) -> Links {
    script.await_new(|output| match output {
        Output::Registry {
            message: ToRegistry::Links(links),
            ..
        } => Some(links.clone()),
        _ => None,
    })
}

fn answers_a_ping(script: &mut Script) -> bool {
    script.outputs.clear();
    let ping = Message::Ping {
        id: 0,
        wants_news: None,
    };
    script.hear(script.process(OTHER), ping);
    script
        .sent()
        .any(|(_, message)| matches!(message, Message::Pong { .. }))
}
