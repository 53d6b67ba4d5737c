//! The format rises only once every server reads it, and older releases stay out afterwards.

use kedge_core::{format::Format, ids::AppName, policy::Quota, status::Refusal};
use kedge_registry::admin::{Action, Setting, Settings};

use crate::world::{OLD_RELEASE, World};
use kedge_testkit::keys::RELEASE;

const RAISE: Action = Action::RaiseFormat(Format::NEWEST);

fn before_the_raise() -> World {
    World::at_format(3, Format::OLDEST).with_members(3)
}

fn reboot_node(world: &mut World, node: usize, release: kedge_core::ids::Hash) {
    world.nodes[node].release = world.keys.release(release);
    world.reboot(node);
    world.run(2000);
}

/// The format that each replica's log names.
pub fn sealed_as(world: &World) -> Vec<u8> {
    let logs = world.replicas.iter().map(|replica| &replica.disk);
    Vec::from_iter(logs.map(|log| log["kedge registry log\n".len()]))
}

pub fn reboot_replica(world: &mut World, slot: usize, release: kedge_core::ids::Hash) {
    world.replicas[slot].release = release;
    world.start_replica(slot);
    world.run(4000);
}

#[test]
fn the_format_rises_only_once_every_node_reads_it_and_then_keeps_old_nodes_out() {
    let mut world = before_the_raise();
    reboot_node(&mut world, 1, OLD_RELEASE);
    world.must_refuse(RAISE, "not known to read format 8");
    reboot_node(&mut world, 1, RELEASE);
    let unknown = Format(Format::NEWEST.0 + 1);
    let why = format!("can't read format {unknown}");
    world.must_refuse(Action::RaiseFormat(unknown), &why);
    assert_eq!(world.view().format, Format::OLDEST);
    world.must(RAISE);
    assert_eq!(world.view().format, Format::NEWEST);
    world.must_refuse(Action::RaiseFormat(Format::OLDEST), "can't become 6");

    let seated = world.slot(1);
    reboot_node(&mut world, 1, OLD_RELEASE);
    assert!(matches!(world.denial(1), Some(Refusal::Rejected(why)) if why.contains("format, 8")));
    assert!(world.nodes[1].boot.keys.is_empty());
    assert_eq!(world.slot(1), seated);
    reboot_node(&mut world, 1, RELEASE);
    assert!(!world.nodes[1].boot.keys.is_empty());
}

#[test]
fn the_format_rises_only_once_every_replica_reads_it_and_then_marks_their_logs() {
    let mut world = before_the_raise();
    world.kill_replica(2);
    world.run(3000);
    world.must_refuse(RAISE, "registry slot 2");
    reboot_replica(&mut world, 2, OLD_RELEASE);
    world.must_refuse(RAISE, "registry slot 2");
    reboot_replica(&mut world, 2, RELEASE);
    assert_eq!(sealed_as(&world), [6, 6, 6]);
    world.must(RAISE);
    world.run(500);
    assert_eq!(sealed_as(&world), [8, 8, 8]);

    reboot_replica(&mut world, 2, OLD_RELEASE);
    assert!(world.status().replicas[2].processes.is_empty());
}

#[test]
fn leases_are_turned_off_only_after_the_raise_whether_by_an_order_or_by_a_file() {
    let (mut world, app) = (before_the_raise(), "pay".parse::<AppName>().unwrap());
    world.must(Action::CreateApps(vec![(app.clone(), Quota::of_new_app())]));
    let file = |on| Action::ApplyPolicy(Settings::new(&[Setting::LeasedDerives(app.clone(), on)]));
    world.must_refuse(Action::LeaseDerives(app.clone(), false), "needs format 7");
    world.must_refuse(file(false), "at most 50,000 changes");
    let refusal = file(false).outlook(&world.view()).refusal;
    assert!(refusal.unwrap().contains("needs format 7"));
    world.must(RAISE);
    for (order, confirms) in [
        (Action::LeaseDerives(app.clone(), false), true),
        (file(true), false),
    ] {
        world.must(order);
        assert_eq!(world.view().policy.apps[&app].confirms_derives, confirms);
    }
}
