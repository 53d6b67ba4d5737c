//! Faults that strike every key node's disk at once.

mod lost_apps;
mod storms;

use std::{collections::BTreeMap, time::Duration};

use kedge_core::write::{Action, Condition, Write};
use kedge_registry::admin::{self, Revocation};
use kedge_store::{Disk, Tuning};
use kedge_testkit::{BadReads, MemDisk};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::{
    clients::{Kind, PROBE_CLIENT, Served},
    disasters::{copy_disks, restart_from},
    progress::PATIENCE,
    regressions::cluster,
    violation::Checked,
    world::{Ending, Layout, MachineId, World},
};

const SECOND: Duration = Duration::from_secs(1);
const LARGE: usize = 6000;

#[test]
fn reads_that_fail_everywhere_for_a_while_lose_nothing() -> Checked {
    for (seed, restarts) in (0..).zip([[false; 2], [true, false], [false, true], [true; 2]]) {
        let mut world = cluster(3, seed)?;
        for (reads, restarts) in [Some(BadReads::Fail), None].into_iter().zip(restarts) {
            for machine in world.nodes() {
                world.machines[machine].tampered_at = Some(world.now);
                world.machines[machine].disk.set_bad_reads(reads);
                if restarts {
                    world.end_all(machine, Ending::PowerLoss);
                    world.boot(machine);
                }
            }
            world.run_for(20 * SECOND)?;
        }
        world.demand_progress(PATIENCE)?;
        world.p7_goes_quiet()?;
    }
    Ok(())
}

/// Stores the secret `junk`, and alters its value on every disk. Returns the disks as they were before that.
fn lose_a_value(world: &mut World) -> Checked<Vec<(MachineId, MemDisk)>> {
    lose_a_value_after(world, SECOND)
}

fn lose_a_value_after(world: &mut World, wait: Duration) -> Checked<Vec<(MachineId, MemDisk)>> {
    world.set_load(None);
    world.run_for(2 * SECOND)?;
    let before = BTreeMap::from_iter(
        world
            .nodes()
            .flat_map(|it| world.machines[it].disk.contents()),
    );
    world.begin(
        PROBE_CLIENT,
        Kind::Write(world.put("junk".into(), LARGE)),
        None,
    );
    world.run_for(wait)?;
    let whole = copy_disks(world, world.nodes());
    for (machine, disk) in copy_disks(world, world.nodes()) {
        for (name, bytes) in disk.contents() {
            let field = |at: usize| u32::from_le_bytes(bytes[at..][..4].try_into().unwrap());
            let mut at = 0;
            while name.starts_with("log-") && at < bytes.len() {
                let [frame, values] = [8, 12].map(|it| field(at + it) as usize);
                at += 16 + frame + values;
                // Older frames may have as many bytes of other values.
                let is_new = before.get(&name).is_none_or(|it| at > it.len());
                if is_new && (LARGE..LARGE + 100).contains(&values) {
                    disk.corrupt(&name, (at - LARGE / 2) as u64);
                }
            }
        }
        restart_from(world, machine, &disk);
    }
    Ok(whole)
}

pub(crate) fn reads_junk(world: &mut World) -> Checked<bool> {
    let number = world.begin(PROBE_CLIENT, Kind::Get("junk".into()), None);
    world.run_for(3 * SECOND)?;
    Ok(matches!(
        world.clients.operations[number].answer,
        Some(Served::Value(Some(_)))
    ))
}

#[test]
fn a_value_that_every_disk_has_lost_stops_only_its_own_reads_until_it_is_deleted() -> Checked {
    let mut world = cluster(3, 0)?;
    lose_a_value(&mut world)?;
    world.demand_progress(PATIENCE)?;
    assert!(!reads_junk(&mut world)?);
    let joiner = world.add_node();
    world.boot(joiner);
    world.demand_progress(PATIENCE)?;
    let delete = Write::new("junk", Action::Delete, Condition::Always);
    world.begin(PROBE_CLIENT, Kind::Write(delete), None);
    world.p7_goes_quiet()
}

#[test]
fn a_lost_value_comes_back_with_a_disk_that_has_it() -> Checked {
    let mut world = cluster(3, 0)?;
    let (machine, whole) = lose_a_value(&mut world)?.remove(0);
    world.end_all(machine, Ending::Kill);
    world.run_for(15 * SECOND)?;
    let number = world.begin(
        PROBE_CLIENT,
        Kind::Write(world.put("other".into(), 10)),
        None,
    );
    assert!(!reads_junk(&mut world)?);
    assert!(world.clients.operations[number].answer.is_some());
    restart_from(&mut world, machine, &whole);
    world.demand_progress(PATIENCE)?;
    world.p7_goes_quiet()?;
    assert!(reads_junk(&mut world)?);
    Ok(())
}

#[test]
fn a_value_that_is_lost_from_the_very_last_block_stops_only_its_own_reads() -> Checked {
    for (seed, wait_ms) in (0..).zip([10, 20, 30, 40, 60, 80, 120]) {
        // Across regions the registry would carry the block.
        let layout = Layout {
            replicas: 3,
            regions: 1,
            min_nodes: 3,
            tuning: Tuning::tiny(),
        };
        let mut world = World::new(layout, ChaCha8Rng::seed_from_u64(seed));
        world.start(3);
        world.await_service(PATIENCE)?;
        lose_a_value_after(&mut world, Duration::from_millis(wait_ms))?;
        world.demand_progress(PATIENCE)?;
        let delete = Write::new("junk", Action::Delete, Condition::Always);
        world.begin(PROBE_CLIENT, Kind::Write(delete), None);
        world.p7_goes_quiet()?;
    }
    Ok(())
}

#[test]
fn volumes_that_are_mounted_late_bring_the_last_write_back() -> Checked {
    let mut world = cluster(3, 0)?;
    world.set_load(None);
    world.run_for(2 * SECOND)?;
    let (laggard, others) = (
        world.nodes().start,
        world.nodes().start + 1..world.nodes().end,
    );
    world.end_all(laggard, Ending::Kill);
    let write = world.put("junk".into(), 10);
    assert!(takes_write(&mut world, write));
    let volumes = copy_disks(&world, others);
    for (machine, _) in &volumes {
        restart_from(&mut world, *machine, &MemDisk::default());
    }
    world.boot(laggard);
    world.run_for(15 * SECOND)?;
    assert!(!reads_junk(&mut world)?);
    // A server starts again when its folder changes.
    for (machine, volume) in &volumes {
        restart_from(&mut world, *machine, volume);
    }
    world.demand_progress(PATIENCE)?;
    assert!(reads_junk(&mut world)?);
    Ok(())
}

#[test]
fn a_node_that_can_read_none_of_its_files_copies_from_the_only_other_one() -> Checked {
    [0, 9].into_iter().try_for_each(copies_past_bad_sectors)
}

fn copies_past_bad_sectors(offset: usize) -> Checked {
    let mut world = cluster(3, 0)?;
    let (dead, worn) = (world.nodes().start, world.nodes().start + 1);
    (dead..=worn).for_each(|machine| world.end_all(machine, Ending::Kill));
    let disk = &world.machines[worn].disk;
    let names = disk.list().unwrap().into_iter();
    (names.filter(|it| it.contains("-v1-"))).for_each(|name| disk.wear_out(&name, offset));
    world.machines[worn].tampered_at = Some(world.now);
    world.set_load(None);
    world.boot(worn);
    world.run_for(150 * SECOND)?;
    let write = world.put("other".into(), 10);
    assert!(takes_write(&mut world, write));
    Ok(())
}

fn takes_write(world: &mut World, write: Write) -> bool {
    let number = world.begin(PROBE_CLIENT, Kind::Write(write), None);
    world.run_for(20 * SECOND).unwrap();
    world.clients.operations[number].answer.is_some()
}

/// Stores the secret `junk`, and then damages the same frames on every disk: those that `is_hit` picks, by
/// their file's name, their number in it and the size of their values.
fn lose_frames(settles: Duration, is_hit: impl Fn(&str, usize, usize) -> bool) -> Checked<World> {
    let mut world = with_junk(3, settles)?;
    hit_frames(&mut world, is_hit);
    Ok(world)
}

fn with_junk(nodes: usize, settles: Duration) -> Checked<World> {
    put_junk(cluster(nodes, 0)?, settles)
}

fn put_junk(mut world: World, settles: Duration) -> Checked<World> {
    world.set_load(None);
    world.run_for(2 * SECOND)?;
    let write = world.put("junk".into(), LARGE);
    world.begin(PROBE_CLIENT, Kind::Write(write), None);
    world.run_for(settles)?;
    Ok(world)
}

fn hit_frames(world: &mut World, is_hit: impl Fn(&str, usize, usize) -> bool) {
    let mut hits = 0;
    for (machine, disk) in copy_disks(world, world.nodes()) {
        hits += hit_frames_of(&disk, &is_hit);
        restart_from(world, machine, &disk);
    }
    assert!(hits >= 3);
}

/// `is_hit` gets a file's name, a frame's number in it, and the size of its values.
pub(crate) fn hit_frames_of(disk: &MemDisk, is_hit: impl Fn(&str, usize, usize) -> bool) -> usize {
    let mut hits = 0;
    for (name, bytes) in disk.contents() {
        let field = |at: usize| u32::from_le_bytes(bytes[at..][..4].try_into().unwrap());
        let (mut at, mut number) = (0, 0);
        while name.contains("-v1-") && at < bytes.len() {
            let [frame, values] = [8, 12].map(|it| field(at + it) as usize);
            if is_hit(&name, number, values) {
                hits += usize::from(disk.corrupt(&name, at as u64 + 20));
                // A checkpoint may have the records already, so the values must go too.
                if values > 0 {
                    disk.corrupt(&name, (at + 16 + frame + values / 2) as u64);
                }
            }
            (at, number) = (at + 16 + frame + values, number + 1);
        }
    }
    hits
}

#[test]
fn a_block_that_every_disk_has_lost_stops_only_reads_of_its_values() -> Checked {
    let mut world = lose_frames(SECOND, |_, _, values| values >= LARGE)?;
    world.demand_progress(PATIENCE)?;
    assert!(!reads_junk(&mut world)?);
    Ok(())
}

/// Nothing on any disk then says which keys there were: see journal/bugs/one-lost-record-stops-all.md.
#[test]
#[should_panic(expected = "no write is taken")]
fn known_issue_damage_to_every_copy_of_a_record_on_every_disk_stops_all_writes() {
    let is_hit = |name: &str, number, _| name.starts_with("index-") && number > 0;
    let mut world = lose_frames(40 * SECOND, is_hit).unwrap();
    world.run_for(20 * SECOND).unwrap();
    let write = world.put("other".into(), 10);
    assert!(takes_write(&mut world, write), "no write is taken");
}

#[test]
fn disks_that_something_else_has_filled_take_deletes() -> Checked {
    let mut world = cluster(3, 0)?;
    world.set_load(None);
    for machine in world.nodes() {
        world.machines[machine].disk.set_size(1 << 30);
    }
    for name in ["junk", "more"] {
        let write = world.put(name.into(), LARGE);
        assert!(takes_write(&mut world, write));
    }
    for machine in world.nodes() {
        // The simulator's tuning keeps only enough for a second.
        world.machines[machine].disk.set_ballast(1 << 20).unwrap();
        world.machines[machine].disk.fill();
    }
    let deletes = ["junk", "more"].map(|it| Write::new(it, Action::Delete, Condition::Always));
    let [first, second] = deletes;
    assert!(takes_write(&mut world, first));
    // Each node must note its new keys before it stores more.
    let unused = Revocation::Release(crate::world::keys::measurement(99));
    let keys = |world: &World| {
        let of = |it: MachineId| world.machines[it].disk.contents().remove("keys");
        Vec::from_iter(world.nodes().map(of))
    };
    let before = keys(&world);
    world.order(admin::Action::Revoke(unused));
    world.run_for(3 * SECOND)?;
    assert!(std::iter::zip(before, keys(&world)).all(|(old, new)| old != new));
    assert!(takes_write(&mut world, second));
    Ok(())
}

#[test]
fn a_lost_value_does_not_stop_disks_that_something_else_has_filled() -> Checked {
    for restarts in [false, true] {
        let mut world = cluster(3, 0)?;
        lose_a_value(&mut world)?;
        if restarts {
            world.run_for(15 * SECOND)?;
        }
        for machine in world.nodes() {
            let disk = &world.machines[machine].disk;
            disk.set_size(1 << 30);
            disk.set_ballast(1 << 20).unwrap();
            disk.fill();
            if restarts {
                world.end_all(machine, Ending::Kill);
                world.boot(machine);
            }
        }
        world.run_for(15 * SECOND)?;
        let delete = Write::new("junk", Action::Delete, Condition::Always);
        assert!(takes_write(&mut world, delete), "no delete is taken");
    }
    Ok(())
}
