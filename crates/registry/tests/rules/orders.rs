use kedge_core::{attest::Role, crypto::SigningKey, ids::*, policy::Quota, trust::Succession};
use kedge_registry::admin::*;

use crate::{
    registration::await_rejection,
    world::{REGIONS, World},
};
use kedge_testkit::keys::*;

pub fn create(names: &[&str]) -> Action {
    let app = |name: &&str| (name.parse().unwrap(), Quota::default());
    Action::CreateApps(names.iter().map(app).collect())
}

/// Hands the cluster to one new admin.
pub fn replace_admins(world: &mut World) {
    let heir = key("heir", 0);
    let admins = world.view().next_admins(vec![heir.public()], 1);
    let succession = |signers: &[SigningKey]| Succession {
        signatures: world.keys.sign(admins.clone(), signers).signatures,
        admins: admins.clone(),
    };
    let (weak, good) = (
        succession(&world.keys.admins[..1]),
        succession(&world.keys.admins),
    );
    world.must_refuse(Action::ReplaceAdmins(weak), "signed the new admin set");
    world.must(Action::ReplaceAdmins(good.clone()));
    let done = world.receipts.complete(good, &world.keys.trust).unwrap();
    (world.keys.admins, world.keys.successions) = (vec![heir], vec![done]);
}

#[test]
fn an_order_needs_the_threshold_and_a_revocation_one_admin() {
    let mut world = World::with_replicas(5);
    let signers = [
        world.keys.admins[0].clone(),
        key("stranger", 0),
        world.keys.admins[2].clone(),
    ];
    let creation = world.draft(create(&["a"]));
    let revocation = world.draft(Action::Revoke(Revocation::App("a".parse().unwrap())));
    let mut is_done = |order: &Order, signers| {
        let answer = world.submit(&world.keys.sign(order.clone(), signers), 3);
        matches!(answer, Answer::Done { .. })
    };
    assert!(!is_done(&creation, &signers[..2]));
    assert!(is_done(&creation, &signers));
    assert!(!is_done(&revocation, &signers[1..2]));
    assert!(is_done(&revocation, &signers[2..]));
    world.must_refuse(create(&["b", "a"]), "never reused");
    assert_eq!(world.view().policy.apps.len(), 1);
}

#[test]
fn a_signature_does_not_carry_over_to_another_order_or_link() {
    let mut world = World::with_replicas(3);
    let order = world.draft(Action::SetMinNodes(4));
    let mut order = world.keys.endorse(order);
    order.statement.action = Action::SetMinNodes(1);
    assert!(matches!(world.submit(&order, 3), Answer::Refused(_)));

    let (admin, cluster) = (&world.keys.admins[0], world.keys.trust.cluster());
    let elsewhere = Session::new(admin, &cluster, IncarnationId::default(), Vec::new());
    for session in [elsewhere, world.session(&key("stranger", 0))] {
        assert!(matches!(
            world.call_as(session, Call::Status),
            Answer::Refused(_)
        ));
    }
}

#[test]
fn an_order_is_never_carried_out_twice_and_the_records_form_a_chain() {
    let mut world = World::with_replicas(1);
    let first = world.draft(Action::SetMinNodes(9));
    let first = world.keys.endorse(first);
    world.submit(&first, 3);
    let unused = world.draft(Action::SetMinNodes(8));
    world.must(Action::SetMinNodes(5));
    assert!(matches!(world.submit(&first, 3), Answer::Done { .. }));
    for _ in 0..1024 {
        world.must(Action::CancelRemoval);
    }
    let lapsed = world.submit(&world.keys.endorse(unused), 3);
    assert!(matches!(lapsed, Answer::Refused(why) if why.contains("lapsed")));
    assert_eq!(world.view().policy.min_nodes, 5);

    let Answer::Actions(records) = world.call(Call::Actions) else {
        panic!()
    };
    assert_eq!(
        (records.len(), &*records[0].description),
        (1026, "set min_nodes to 9")
    );
    assert!(
        records
            .windows(2)
            .all(|pair| pair[1].previous == pair[0].hash())
    );
}

#[test]
fn replaced_admins_can_no_longer_order_or_let_anything_in() {
    let mut world = World::serving(3);
    let old = world.keys.admins.clone();
    let (platform, release) = (world.add_node(), world.add_node());
    world.stop_nodes([platform, release]);
    world.nodes[release].release = world.keys.release(Hash([2; 32]));
    replace_admins(&mut world);

    let order = world.draft(Action::Revoke(Revocation::Node(world.nodes[0].id())));
    assert!(matches!(
        world.submit(&world.keys.sign(order, &old), 3),
        Answer::Refused(_)
    ));
    assert!(matches!(
        world.call_as(world.session(&old[0]), Call::Status),
        Answer::Refused(_)
    ));
    for node in [platform, release, 0] {
        world.reboot(node);
    }
    await_rejection(
        &mut world,
        platform,
        "its platform credential is from admins who",
    );
    await_rejection(&mut world, release, "its release is signed by admins who");
    let new = world.add_node();
    world.until(3000, |it| {
        it.is_member(new) && !it.nodes[0].boot.keys.is_empty()
    });
}

#[test]
fn a_registry_slot_takes_a_new_machine_only_once_it_is_pinned() {
    let mut world = World::serving(3);
    let roles = |world: &World, slot: usize| -> Vec<String> {
        let processes = &world.status().replicas[slot].processes;
        processes.iter().map(|it| it.role.clone()).collect()
    };
    // Each machine in turn, so that the last knows none of the others from the trust root.
    for slot in 0..5 {
        let role = Role::Replica { slot: slot as u8 };
        let credential = world
            .keys
            .credential(seed("spare", slot), REGIONS[slot % 3], role);
        let platform = credential.node();
        world.replicas[slot].credential = credential;
        world.start_replica(slot);
        world.run(3000);
        assert!(roles(&world, slot).is_empty());
        let process = world.replicas[slot].process.take();
        world.must(Action::ReplaceReplica {
            slot: slot as u8,
            platform,
        });
        world.replicas[slot].process = process;
        world.until(5000, |it| {
            roles(it, slot)
                .iter()
                .any(|it| it == "voter" || it == "leader")
        });
    }
    world.await_anchors(3000);
}

#[test]
fn status_says_when_it_may_be_stale_and_how_close_the_majority_is() {
    let mut world = World::serving(5);
    world.stop_nodes([1]);
    world.run(3000);
    let status = world.ask_status();
    assert!(status.confirmed);
    assert_eq!(status.nodes.iter().filter(|it| it.live).count(), 4);
    assert_eq!(
        (status.margin.spare, status.margin.critical_regions),
        (1, vec!["us-east".into()])
    );

    (0..3).for_each(|slot| world.kill_replica(slot));
    world.run(2000);
    let status = world.ask_status();
    assert!(!status.confirmed && status.blocked.unwrap().contains("[0, 1, 2]"));
    assert!(matches!(world.order(create(&["a"])), Answer::Pending(_)));
}

#[test]
fn replicas_on_a_revoked_release_are_shut_out_once_the_rest_are_a_majority() {
    let mut world = World::with_replicas(5);
    let ready = |world: &World| -> Vec<bool> {
        let processes = world.replicas.iter().flat_map(|it| &it.process);
        processes.map(|(_, it)| it.is_ready()).collect()
    };
    let upgrade = |world: &mut World, slot: usize| {
        world.replicas[slot].release = Hash([2; 32]);
        world.start_replica(slot);
        world.run(5000);
    };
    (0..2).for_each(|slot| upgrade(&mut world, slot));
    world.must(Action::Revoke(Revocation::Release(RELEASE)));
    world.run(5000);
    assert_eq!(ready(&world), [true; 5]);

    upgrade(&mut world, 2);
    assert_eq!(ready(&world), [true, true, true, false, false]);
    (3..5).for_each(|slot| upgrade(&mut world, slot));
    assert_eq!(ready(&world), [true; 5]);
}

#[test]
fn no_slot_is_replaced_while_the_quorum_needs_it() {
    let mut world = World::at_format(3, kedge_core::format::Format::NEWEST).with_members(3);
    let replace = |slot: u8| Action::ReplaceReplica {
        slot,
        platform: kedge_core::ids::NodeId([slot + 1; 16]),
    };
    world.kill_replica(2);
    world.run(3000);
    world.must_refuse(replace(1), "quorum");
    world.must(replace(2));
    world.must_refuse(replace(1), "quorum");
}
