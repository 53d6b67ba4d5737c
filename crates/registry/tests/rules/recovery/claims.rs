//! Recoveries across a change of witnesses, whose claims may have been counted apart.

use std::collections::BTreeMap;

use kedge_core::{format::Format, ids::IncarnationId, witnesses::Witness};
use kedge_registry::admin::{Action, Answer};

use super::{await_done, disks, restart_from, stays_pending};
use crate::{
    branches::{accept_loss, go_back, snapshot, write_up_to},
    world::World,
};

/// The former ones run on, and are told what the registry tells them.
fn name_others(world: &mut World, ids: [u8; 3]) {
    let members = ids.map(|it| Witness {
        id: IncarnationId([it; 32]),
        address: "host:1".into(),
    });
    let new = |it: &Witness| (it.id, kedge_witness::Witness::new(Default::default()));
    world.witnesses.extend(members.iter().map(new));
    world.script(0..3, |it| it.anchors = true);
    world.must(Action::SetWitnesses(members.into()));
    world.run(1000);
}

fn claims(world: &World) -> BTreeMap<u8, u64> {
    let all = world.witnesses.iter();
    all.map(|(id, it)| (id.0[0], it.durable().claim.number))
        .collect()
}

/// With the first witnesses, whose claims have risen by some restarts.
fn often_restarted(format: Format) -> World {
    let mut world = World::at_format(5, format).with_members(3);
    world.name_witnesses();
    restart_often(&mut world);
    world
}

fn restart_often(world: &mut World) {
    for _ in 0..4 {
        let same = disks(world);
        restart_from(world, same);
        write_up_to(world, 10);
    }
}

/// Every disk goes back, and only the present witnesses know of the last write.
#[track_caller]
fn notices_the_loss(mut world: World, registry: Vec<Vec<u8>>) {
    write_up_to(&mut world, 20);
    let mut old = snapshot(&world);
    old.registry = registry;
    write_up_to(&mut world, 30);
    go_back(&mut world, &old, 0..3);
    let order = world.recovery(|_| {});
    stays_pending(&mut world, &order, "--accept-loss");
    let order = world.recovery(|it| it.accept_loss = true);
    let answer = world.submit(&order, 40);
    let Answer::WouldLose(loss) = answer else {
        panic!("no loss was shown: {answer:?}");
    };
    assert_eq!(loss.missing.map(|it| it.version), Some(30));
    let order = world.recovery(|it| (it.accept_loss, it.told) = (true, Some(loss)));
    await_done(&mut world, &order);
    write_up_to(&mut world, 5);
}

#[test]
fn claims_go_on_counting_after_a_recovery_without_witnesses() {
    let mut world = often_restarted(Format::NEWEST);
    world.script(0..3, |it| it.anchors = true);
    world.must(Action::SetWitnesses(Vec::new()));
    write_up_to(&mut world, 10);
    restart_from(&mut world, vec![Vec::new(); 5]);
    let order = world.recovery(|it| it.accept_empty = true);
    await_done(&mut world, &order);
    write_up_to(&mut world, 10);
    name_others(&mut world, [4, 5, 6]);
    let claims = claims(&world);
    assert!(claims[&4] > claims[&1], "{claims:?}");
}

/// The first witnesses were given up on old disks. So they still admit the log, under a claim that the next never reach.
#[test]
fn a_log_has_no_rank_among_witnesses_that_it_never_named() {
    for format in [Format::V7, Format::NEWEST] {
        let mut world = World::at_format(5, format).with_members(3);
        world.name_witnesses();
        write_up_to(&mut world, 10);
        let early = disks(&world);
        restart_often(&mut world);
        let late = disks(&world);
        let first = std::mem::take(&mut world.witnesses);
        restart_from(&mut world, early);
        world.must(Action::AbandonWitnesses);
        let order = world.recovery(|_| {});
        await_done(&mut world, &order);
        world.must(Action::AbandonWitnesses);
        write_up_to(&mut world, 10);
        name_others(&mut world, [4, 5, 6]);
        world.witnesses.extend(first);
        let claims = claims(&world);
        assert!(claims[&4] < claims[&1], "{claims:?}");
        notices_the_loss(world, late);
    }
}

/// The history that was given up had changed its witnesses under higher claims.
#[test]
fn witnesses_that_a_recovery_went_on_without_do_not_displace_their_successors() {
    let mut world = World::serving(3);
    world.name_witnesses();
    write_up_to(&mut world, 10);
    let early = snapshot(&world);
    restart_often(&mut world);
    name_others(&mut world, [7, 8, 9]);
    write_up_to(&mut world, 10);
    let late = disks(&world);
    let first = std::mem::take(&mut world.witnesses);
    go_back(&mut world, &early, 0..3);
    world.must(Action::AbandonWitnesses);
    accept_loss(&mut world);
    write_up_to(&mut world, 10);
    name_others(&mut world, [4, 5, 6]);
    world.witnesses.extend(first);
    notices_the_loss(world, late);
}
