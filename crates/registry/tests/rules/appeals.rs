//! When a revoked node's appeal lapses.

use kedge_core::session::{Fenced, ToRegistry};
use kedge_registry::admin::{Action, Revocation};

use crate::{
    branches::write_up_to,
    recovery::{await_done, disks, restart_from},
    world::World,
};

#[test]
fn an_appeal_that_was_heard_first_lapses_once_the_others_show_a_later_revocation() {
    let mut world = World::serving(4);
    let platform = Revocation::Node(world.nodes[3].id());
    world.must(Action::Revoke(platform.clone()));
    world.run(1000);
    let old = disks(&world);
    world.must(Action::Restore(platform.clone()));
    world.reboot(3);
    write_up_to(&mut world, 10);
    let view = world.nodes[3].view.clone().unwrap();
    let appeal = || ToRegistry::Fenced(Box::new(Fenced::appeal(view.clone())));
    world.must(Action::Revoke(platform));
    write_up_to(&mut world, 20);

    world.stop_nodes(0..4);
    restart_from(&mut world, old);
    world.nodes[3].view = Some(view.clone());
    world.reboot(3);
    world.run(1000);
    world.send(3, appeal());
    world.run(1000);
    assert!(!world.status().objectors.is_empty());
    let order = world.recovery(|_| {});
    world.submit(&order, 3);
    world.send(3, appeal());
    world.run(1000);
    world.stop_nodes([3]);
    (0..3).for_each(|node| drop(world.reboot(node)));
    await_done(&mut world, &order);
}
