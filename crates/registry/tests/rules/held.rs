//! A registry whose logs are at format 4 or 5 decides nothing until the admins order the migration.

use kedge_core::format::Format;
use kedge_registry::admin::Action;

use crate::{
    formats::{reboot_replica, sealed_as},
    recovery::{disks, restart_from},
    world::{OLD_RELEASE, World},
};

fn order_the_migration(world: &mut World, slot: usize) {
    let order = world.draft(Action::RaiseFormat(Format::NEWEST));
    let order = world.keys.endorse(order);
    world.process(slot).unwrap().take_order_to_migrate(&order);
}

#[test]
fn a_held_group_seats_nobody_until_one_replica_has_the_order() {
    for format in [Format::V4, Format::V5] {
        let mut world = World::at_format(3, format);
        world.add_nodes(3);
        world.run(10_000);
        let view = world.view();
        assert!((view.format, view.epoch) == (format, 1) && view.slots.is_empty());
        assert_eq!(sealed_as(&world), [format.0; 3]);

        let follower = (world.leader().unwrap() + 1) % 3;
        order_the_migration(&mut world, follower);
        world.until(20_000, |it| it.members() == 3);
        assert_eq!(world.view().format, Format::V6);
        assert_eq!(sealed_as(&world), [7; 3]);
        reboot_replica(&mut world, follower, OLD_RELEASE);
        assert!(world.status().replicas[follower].processes.is_empty());
    }
}

#[test]
fn a_replica_that_restarts_still_has_the_order() {
    let mut world = World::at_format(5, Format::V5);
    let order = world.draft(Action::RaiseFormat(Format::NEWEST));
    let order = world.keys.endorse(order);
    (1..5).for_each(|slot| world.kill_replica(slot));
    world.run(5000);
    world.process(0).unwrap().take_order_to_migrate(&order);
    world.run(100);
    let same = disks(&world);
    restart_from(&mut world, same);
    world.until(20_000, |it| it.view().format == Format::V6);
}
