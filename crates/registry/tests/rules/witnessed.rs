//! What waits for the witnesses.

use kedge_core::{
    format::Format, ids::IncarnationId, login::Petition, session::ToRegistry, witnesses::Witness,
};
use kedge_registry::admin::{Action, Answer};

use crate::{
    branches::{go_back, snapshot, write_up_to},
    orders::{create, replace_admins},
    proposals::add_issuer,
    recovery::{await_done, disks, restart_from, stays_pending},
    revocations::{instance, with_app},
    trust::certification,
    world::World,
};

#[test]
fn an_order_is_done_only_once_the_witnesses_know_of_it() {
    for action in [create(&["later"]), Action::Revoke(instance("thief"))] {
        let mut world = with_app(3);
        world.name_witnesses();
        let off = std::mem::take(&mut world.witnesses);
        let order = world.draft(action);
        let order = world.keys.endorse(order);
        let answer = world.submit(&order, 5);
        let waits = matches!(&answer, Answer::Pending(why) if why.contains("witnesses"));
        assert!(waits, "{answer:?}");
        world.witnesses = off;
        assert!(matches!(world.submit(&order, 2), Answer::Done { .. }));
    }
}

/// Only they can tell of a group that the admins have formed in its place.
#[test]
fn after_a_gap_nothing_is_served_before_the_witnesses_have_answered() {
    let mut world = World::serving(3);
    world.name_witnesses();
    (0..2).for_each(|slot| world.kill_replica(slot));
    world.run(5000);
    let branches = world.view().branches.0.len();
    let off = std::mem::take(&mut world.witnesses);
    world.start_replica(4);
    world.until(3000, |it| it.view().branches.0.len() > branches);
    world.run(5000);
    assert!(world.status().witnesses.are_awaited);
    assert_eq!(world.sequencer(), None);
    world.witnesses = off;
    world.await_anchors(3000);
}

#[test]
fn the_format_rises_only_once_every_witness_reads_it() {
    let mut world = World::at_format(3, Format::V7).with_members(3);
    world.old_witness = Some(IncarnationId([2; 32]));
    world.name_witnesses();
    let raise = || Action::RaiseFormat(Format::V8);
    world.must_refuse(raise(), "is silent, or can't read format 8");
    // This one gets its former release back.
    world.old_witness = Some(IncarnationId([3; 32]));
    world.run(3000);
    world.must_refuse(raise(), "is silent, or can't read format 8");
    world.old_witness = None;
    world.run(1000);
    world.must(raise());
    assert_eq!(world.view().format, Format::V8);
}

#[test]
fn no_witness_is_named_that_cannot_read_the_format() {
    let mut world = World::serving(3);
    world.name_witnesses();
    let ids = [1, 2, 4].map(|it| IncarnationId([it; 32]));
    let new = kedge_witness::Witness::new(Default::default());
    world.witnesses.insert(ids[2], new);
    world.old_witness = Some(ids[2]);
    let address = || "host:1".into();
    let members = ids.map(|id| Witness {
        id,
        address: address(),
    });
    let order = world.draft(Action::SetWitnesses(members.into()));
    let order = world.keys.endorse(order);
    let answer = world.submit(&order, 5);
    let waits = matches!(&answer, Answer::Pending(why) if why.contains("its release"));
    assert!(waits, "{answer:?}");
    world.old_witness = None;
    assert!(matches!(world.submit(&order, 5), Answer::Done { .. }));
}

#[test]
fn a_certificate_is_given_only_once_the_witnesses_know_of_its_entry() {
    let mut world = World::serving(3);
    world.name_witnesses();
    let order = certification(&mut world);
    let off = std::mem::take(&mut world.witnesses);
    let answer = world.submit(&order, 5);
    let waits = matches!(&answer, Answer::Pending(why) if why.contains("witnesses"));
    assert!(waits, "{answer:?}");
    world.witnesses = off;
    assert!(matches!(world.submit(&order, 2), Answer::MayCertify(..)));
}

#[test]
fn former_admins_on_old_disks_cannot_take_the_witnesses_from_their_heirs() {
    for is_by_the_heirs in [false, true] {
        let mut world = World::serving(3);
        world.name_witnesses();
        let (mut old, mut signers) = (disks(&world), (world.keys.admins.clone(), Vec::new()));
        replace_admins(&mut world);
        let heirs = (world.keys.admins.clone(), world.keys.successions.clone());
        if is_by_the_heirs {
            world.run(500);
            (old, signers) = (disks(&world), heirs.clone());
        }
        write_up_to(&mut world, 10);
        world.stop_nodes(0..3);
        (world.keys.admins, world.keys.successions) = signers;
        restart_from(&mut world, old);
        world.must(Action::AbandonWitnesses);
        (world.keys.admins, world.keys.successions) = heirs;
        let order = world.recovery(|_| {});
        world.submit(&order, 2);
        (0..3).for_each(|node| drop(world.reboot(node)));
        await_done(&mut world, &order);
        let are_gone = world.view().policy.custody.witnesses.is_empty();
        assert_eq!(are_gone, is_by_the_heirs);
    }
}

#[test]
fn the_witnesses_show_old_disks_the_office_of_admins_who_have_run_no_command() {
    let mut world = World::serving(3);
    world.name_witnesses();
    let old = snapshot(&world);
    replace_admins(&mut world);
    go_back(&mut world, &old, 0..3);
    let line = std::mem::take(&mut world.keys.successions);
    assert_eq!(world.ask_status().forgotten_successions, line);
}

#[test]
fn a_keeper_is_answered_only_once_most_members_have_saved_the_keys() {
    let mut world = with_app(3);
    world.must(add_issuer("ci", 0));
    let epoch = world.view().epoch;
    for (savers, waits) in [(0..1, true), (0..2, false)] {
        world.script(savers, |it| it.saved_epoch = epoch);
        world.run(2000);
        world.send(0, ToRegistry::Petition(1, Box::new(Petition::Key)));
        world.run(500);
        assert_eq!(world.could_lose_a_publication.take(), Some(waits));
    }
}

/// A log that is in dispute begins no branch when it restarts, so its epochs count up again from where its disks were.
#[test]
fn a_recovery_takes_no_epoch_of_its_own_for_an_order_that_the_witnesses_have() {
    let mut world = with_app(3);
    world.name_witnesses();
    write_up_to(&mut world, 10);
    world.run(1000);
    let old = disks(&world);
    world.reboot(0);
    world.run(1000);
    restart_from(&mut world, old);
    world.run(3000);
    let in_dispute = disks(&world);
    world.must(Action::Revoke(instance("thief")));

    world.stop_nodes(0..3);
    restart_from(&mut world, in_dispute);
    for node in (0..3).cycle().take(9) {
        world.reboot(node);
        world.run(300);
    }
    let order = world.recovery(|_| {});
    stays_pending(&mut world, &order, "the witnesses remember an order");
}
