use kedge_core::{
    attest::*,
    ids::*,
    session::{ToNode, ToRegistry},
    status::Refusal,
};
use kedge_registry::admin::{Action, Revocation};

use crate::world::World;
use kedge_testkit::keys::*;

const OTHER_RELEASE: Hash = Hash([2; 32]);

#[track_caller]
pub fn await_rejection(world: &mut World, node: usize, because: &str) {
    world.until(
        3000,
        |it| matches!(it.denial(node), Some(Refusal::Rejected(why)) if why.contains(because)),
    );
    assert!(world.slot(node).is_none() && world.nodes[node].boot.keys.is_empty());
}

#[test]
fn a_reboot_bypasses_the_window_and_its_old_process_never_returns() {
    let mut world = World::serving(3);
    world.add_nodes(2);
    world.script(3..5, |it| it.exchange_ms = 60_000);
    world.run(1000);
    assert_eq!(world.view().slots.len(), 4);

    let old = world.reboot(1);
    world.until(600, |it| !it.nodes[1].boot.keys.is_empty());
    assert_eq!(world.nodes[1].boot.keys[0].expose(), old.keys[0].expose());
    assert_ne!(world.nodes[0].boot.keys[0].expose(), old.keys[0].expose());

    let new = std::mem::replace(&mut world.nodes[1].boot, old);
    world.nodes[1].boot.heard.clear();
    world.run(3000);
    assert_eq!(world.denial(1), Some(Refusal::Replaced));
    assert_eq!(
        world.slot(1).unwrap().incarnation.as_ref().unwrap().id,
        new.id
    );
    assert!(world.is_member(1));
}

#[test]
fn an_attestation_counts_only_on_its_own_link_with_this_replicas_nonce() {
    let mut world = World::serving(3);
    let node = world.add_node();
    world.stop_nodes([node]);
    let enclave = world
        .keys
        .enclave(&world.nodes[node].credential, &world.nodes[node].release);
    let stale = world
        .keys
        .attest(&enclave, world.nodes[node].boot.id, Nonce::default());
    world.send(node, world.nodes[node].registration(stale));
    world.run(1000);
    assert!(world.slot(node).is_none());

    let stolen = world.nodes[0].boot.attestation.clone().unwrap();
    world.send(node, world.nodes[node].registration(stolen));
    world.run(100);
    let outsiders = world.status().outsiders;
    let mut refusals = outsiders.iter().map(|it| it.refusal.to_string());
    assert!(refusals.any(|it| it.contains("for another process")));
}

#[test]
fn a_replicas_credential_another_tls_key_and_hostile_text_are_rejected() {
    let mut world = World::serving(3);
    let node = world.add_node();
    world.nodes[node].credential = world.replicas[0].credential.clone();
    await_rejection(&mut world, node, "replica's");

    let node = world.add_node();
    world.nodes[node].boot.tls_key = vec![0];
    await_rejection(&mut world, node, "not the key of its link");

    let node = world.add_node();
    world.nodes[node].credential = world.keys.credential(seed("node", 99), "a\nb", Role::Node);
    await_rejection(&mut world, node, "control character");
}

#[test]
fn a_revoked_platform_is_told_at_once_and_never_gets_keys_again() {
    let mut world = World::serving(4);
    world.must(Action::Revoke(Revocation::Node(world.nodes[1].id())));
    world.until(200, |it| it.denial(1) == Some(Refusal::Revoked));
    world.reboot(1);
    world.run(3000);
    assert_eq!(
        (world.denial(1), world.slot(1)),
        (Some(Refusal::Revoked), None)
    );
    assert!(world.nodes[1].boot.keys.is_empty());
}

#[test]
fn revoking_a_release_keeps_its_slots_and_rotates_the_keys() {
    let mut world = World::serving(3);
    let good = world.nodes[1].release.clone();
    world.nodes[1].release = world.keys.release(OTHER_RELEASE);
    world.reboot(1);
    world.run(1000);
    world.must(Action::Revoke(Revocation::Release(OTHER_RELEASE)));
    world.run(1500);
    assert_eq!(
        (world.denial(1), world.members()),
        (Some(Refusal::Revoked), 3)
    );
    assert_eq!(
        world
            .nodes
            .iter()
            .map(|it| it.boot.keys.len())
            .collect::<Vec<_>>(),
        [2, 1, 2]
    );
    world.must_refuse(Action::AllowRelease(OTHER_RELEASE), "is revoked");

    world.reboot(1);
    world.until(1000, |it| it.denial(1) == Some(Refusal::Revoked));
    world.nodes[1].release = good;
    world.reboot(1);
    world.until(1000, |it| it.nodes[1].boot.keys.len() == 2);
}

#[test]
fn a_deprecated_release_only_reboots() {
    let mut world = World::serving(3);
    world.must(Action::DeprecateRelease(RELEASE));
    let node = world.add_node();
    await_rejection(&mut world, node, "deprecated");
    world.reboot(1);
    world.until(1000, |it| !it.nodes[1].boot.keys.is_empty());
}

#[test]
fn an_issuer_is_capped_and_takes_its_nodes_with_it() {
    let mut world = World::serving(12);
    let issuer = key("issuer", 0);
    let endorsed = world.keys.endorse(Issuer {
        key: issuer.public(),
        cap: 2,
    });
    world.add_nodes(3);
    for node in &mut world.nodes[12..] {
        let platform = node.credential.certificate.unverified().clone();
        node.credential.certificate = PlatformCertificate::ByIssuer {
            issuer: endorsed.clone(),
            platform: issuer.sign(&world.keys.trust.cluster(), platform),
        };
    }
    world.until(3000, |it| it.members() == 14);
    let last = (12..15).find(|&node| world.slot(node).is_none()).unwrap();
    await_rejection(&mut world, last, "cap of 2");
    world.must(Action::Revoke(Revocation::Issuer(issuer.public())));
    world.run(1000);
    assert!((12..15).all(|node| world.denial(node) == Some(Refusal::Revoked)));
    assert_eq!(world.view().slots.len(), 12);
}

#[test]
fn a_pong_says_whether_the_replica_can_confirm() {
    let mut world = World::serving(3);
    let home = world.nodes[1].boot.home;
    for is_cut_off in [false, true] {
        world.replicas[home].is_cut_off = is_cut_off;
        world.run(1500);
        world.send(1, ToRegistry::Ping { id: 7 });
        world.run(5);
        let pong = world.nodes[1]
            .boot
            .heard
            .iter()
            .rev()
            .find_map(|it| match it {
                ToNode::Pong { id: 7, ready, .. } => Some(*ready),
                _ => None,
            });
        assert_eq!(pong, Some(!is_cut_off));
    }
}
