//! A record that every disk has lost. The oracle checks each answer meanwhile.

use kedge_core::write::{Action, Condition, Write};
use kedge_testkit::MemDisk;

use super::{LARGE, SECOND, cluster, hit_frames, put_junk, reads_junk};
use crate::{
    clients::{Kind, Load, PROBE_CLIENT, app},
    disasters::{copy_disks, restart_from},
    progress::PATIENCE,
    violation::Checked,
    world::{Ending, MachineId, World},
};

/// Also returns the disks from before the damage. That must come once the registry has dropped the block, and
/// before its echo.
fn lose_a_record(nodes: usize) -> Checked<(World, Vec<(MachineId, MemDisk)>)> {
    let moments = |seed| (4..12).rev().map(move |it| (seed, it));
    for (seed, twentieths) in (0..4).flat_map(moments) {
        let mut world = put_junk(cluster(nodes, seed)?, twentieths * SECOND / 20)?;
        // If no node has applied it, all apps stop: see docs/reference/known-issues.md.
        let history = &world.oracle.history;
        if history.newest_version(app(0).id(), "junk") == 0 {
            continue;
        }
        let whole = copy_disks(&world, world.nodes());
        hit_frames(&mut world, |_, _, values| values >= LARGE);
        world.run_for(10 * SECOND)?;
        let list = world.begin(PROBE_CLIENT, Kind::List(""), None);
        world.run_for(10 * SECOND)?;
        if world.clients.operations[list].answer.is_none() {
            return Ok((world, whole));
        }
    }
    panic!("no record was lost");
}

fn assert_serves_only_the_other_app(world: &mut World) -> Checked {
    let other = (world.clients.all.iter()).position(|it| it.caller.app == app(1));
    for client in [other.unwrap(), PROBE_CLIENT] {
        for kind in [
            Kind::Write(world.put("junk".into(), 10)),
            Kind::Get("junk".into()),
            Kind::List(""),
            Kind::Write(Write::new("junk", Action::Delete, Condition::Always)),
        ] {
            let number = world.begin(client, kind, None);
            world.run_for(3 * SECOND)?;
            let is_answered = world.clients.operations[number].answer.is_some();
            assert_eq!(is_answered, client != PROBE_CLIENT);
        }
    }
    Ok(())
}

#[test]
fn one_apps_lost_record_stops_no_other_app() -> Checked {
    let (mut world, _) = lose_a_record(3)?;
    assert_serves_only_the_other_app(&mut world)?;
    let joiner = world.add_node();
    world.boot(joiner);
    world.await_service(PATIENCE)?;
    for machine in world.nodes().chain(world.replicas()) {
        world.end_all(machine, Ending::PowerLoss);
        world.boot(machine);
    }
    world.await_service(PATIENCE)?;
    assert_serves_only_the_other_app(&mut world)
}

#[test]
fn a_lost_record_comes_back_with_a_disk_that_is_far_behind() -> Checked {
    // Of six, each has a peer in its own region that lacks it too.
    for nodes in [3, 6] {
        let (mut world, whole) = lose_a_record(nodes)?;
        world.set_load(Some(Load::Mixed(SECOND / 20)));
        world.run_for(20 * SECOND)?;
        // One of them may not have applied that block.
        for (machine, disk) in &whole[1..3] {
            restart_from(&mut world, *machine, disk);
            world.run_for(5 * SECOND)?;
        }
        world.demand_progress(PATIENCE)?;
        world.p7_goes_quiet()?;
        assert!(reads_junk(&mut world)?);
    }
    Ok(())
}
