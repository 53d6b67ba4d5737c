//! What new admins can do without a receipt, and what a replica's host can do to one.

use kedge_core::{
    crypto::SigningKey,
    format::Format,
    trust::{NotEndorsed, Succession},
    wire,
};
use kedge_registry::admin::*;
use kedge_testkit::keys::key;

use crate::{
    branches::{go_back, snapshot},
    orders::replace_admins,
    recovery::restart_from,
    trust::succession,
    world::World,
};

#[test]
fn a_replica_passes_on_no_receipt_that_its_host_has_altered() {
    let mut world = World::at_format(5, Format::V6).with_members(3);
    let old = snapshot(&world);
    replace_admins(&mut world);
    world.ask_status();
    let (line, own) = (world.keys.successions.clone(), world.receipts.clone());
    let mut bytes = wire::encode(&own);
    *bytes.last_mut().unwrap() ^= 1;
    world.remembered = (line, wire::decode(&bytes).unwrap());
    go_back(&mut world, &old, 0..3);
    assert!(!world.ask_status().forgotten_successions.is_empty());
    assert_eq!(world.receipts, own);
}

/// A limit. She sends just what one does whose `admin set` was never carried out.
#[test]
#[should_panic(expected = "she is taken for no admin")]
fn known_issue_a_forgotten_admin_without_a_receipt_is_no_admin() {
    let mut world = World::serving(3);
    let old = snapshot(&world);
    replace_admins(&mut world);
    let registry = world.keys.trust.registry;
    go_back(&mut world, &old, 0..3);
    world.keys.successions[0].signatures.remove(&registry);
    let answer = world.call(Call::Status);
    assert!(
        matches!(answer, Answer::Status(_)),
        "she is taken for no admin"
    );
}

type Heirs = (Vec<SigningKey>, Vec<Succession>);

/// A set that was only signed: at format 7, with another's signature for a receipt, and before the raise.
fn only_signed() -> impl Iterator<Item = (World, Heirs)> {
    ["as it is", "forged", "before the raise"]
        .into_iter()
        .map(|how| {
            let format = match how {
                "before the raise" => Format::V6,
                _ => Format::V7,
            };
            let mut world = World::at_format(5, format).with_members(3);
            let heirs = vec![key("heir", 0), key("heir", 1)];
            let mut next = succession(&world, heirs.iter().map(SigningKey::public).collect());
            if how == "forged" {
                let signature = *next.signatures.values().next().unwrap();
                next = next.with_receipt(world.keys.trust.registry, signature);
            }
            if format < Format::V7 {
                world.must(Action::RaiseFormat(Format::V7));
                world.run(2000);
            }
            (world, (heirs, vec![next]))
        })
}

/// Runs `act` with their keys in the place of the admins'.
fn signing_as<T>(world: &mut World, heirs: Heirs, act: impl FnOnce(&mut World) -> T) -> T {
    let present = (world.keys.admins.clone(), world.keys.successions.clone());
    (world.keys.admins, world.keys.successions) = heirs;
    let result = act(world);
    (world.keys.admins, world.keys.successions) = present;
    result
}

#[test]
fn admins_whose_set_was_only_signed_take_no_office_by_a_recovery() {
    for is_emptied in [false, true] {
        for (mut world, heirs) in only_signed() {
            let present = world.view().policy.admins.clone();
            if is_emptied {
                restart_from(&mut world, vec![Vec::new(); 5]);
            }
            let terms = world.recovery(|it| it.accept_empty = true).statement;
            let order = signing_as(&mut world, heirs, |it| it.keys.endorse(terms));
            // An admin in office passes it on.
            let answer = world.submit(&order, 40);
            assert!(!matches!(answer, Answer::Done { .. }));
            assert!(world.ask_status().view.policy.admins == present);
            assert!(is_emptied || world.status().recovery.is_none());
        }
    }
}

#[test]
fn nor_do_their_papers_count() {
    for (mut world, heirs) in only_signed() {
        if heirs.1[0].admins.awaits_order {
            let paper = signing_as(&mut world, heirs, |it| it.keys.release(Default::default()));
            assert_eq!(
                paper.verify(&world.keys.trust),
                Err(NotEndorsed::NeverInOffice)
            );
            continue;
        }
        let theirs = signing_as(&mut world, heirs, World::add_node);
        let ours = world.add_node();
        world.run(10_000);
        assert!(world.slot(theirs).is_none() && world.slot(ours).is_some());
    }
}

#[test]
fn a_set_from_before_the_raise_is_not_carried_out_after_it() {
    let (mut world, (_, mut line)) = only_signed().last().unwrap();
    world.must_refuse(Action::ReplaceAdmins(line.remove(0)), "make it again");
}
