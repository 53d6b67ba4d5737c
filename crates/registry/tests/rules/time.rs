//! Cluster time under clocks that all lie together.

use kedge_registry::admin::{Action, Answer, SetTime};

use crate::world::World;

const MINUTE: i64 = 60_000;
const MONTH: i64 = 31 * 24 * 60 * MINUTE;

pub fn set_clocks(world: &mut World, monotonic: i64, wall: i64) {
    world.nodes_shift = wall;
    (world.replicas.iter_mut()).for_each(|it| it.shift = (monotonic as u64, wall));
}

pub fn restart(world: &mut World) {
    (0..world.replicas.len()).for_each(|slot| world.start_replica(slot));
    world.until(10_000, |it| it.leader().is_some());
    world.run(3000);
}

/// How far cluster time is past the true time.
fn lead(world: &World) -> i64 {
    world.stamp().time_ms as i64 - world.unix_ms() as i64
}

#[track_caller]
fn stays_at(world: &mut World, expected: i64, seconds: u64) {
    for _ in 0..seconds {
        world.run(1000);
        let error = lead(world) - expected;
        assert!(error.abs() < 1500, "{error} ms off");
    }
}

#[test]
fn time_keeps_its_pace_whichever_way_every_wall_clock_is_set() {
    for wall in [MONTH, -MONTH, MINUTE] {
        let mut world = World::serving(3);
        set_clocks(&mut world, 0, wall);
        stays_at(&mut world, 0, 12);
        world.kill_replica(world.leader().unwrap());
        world.run(3000);
        stays_at(&mut world, 0, 3);
    }
}

#[test]
fn a_brief_jump_of_both_clocks_leaves_no_trace() {
    let mut world = World::serving(3);
    set_clocks(&mut world, MONTH, MONTH);
    world.run(8000);
    set_clocks(&mut world, MONTH, 0);
    world.run(1000);
    stays_at(&mut world, 0, 12);
}

#[test]
fn time_catches_up_after_a_pause_or_a_restart() {
    for (pause, patience) in [(MINUTE, 2000), (MONTH, 12_000)] {
        let mut world = World::serving(3);
        set_clocks(&mut world, pause, pause);
        world.run(patience);
        stays_at(&mut world, pause, 2);
    }
    let mut world = World::serving(3);
    set_clocks(&mut world, 0, MONTH);
    restart(&mut world);
    stays_at(&mut world, MONTH, 2);
}

#[test]
fn a_restart_with_clocks_set_back_goes_on_from_the_same_time() {
    let mut world = World::serving(3);
    set_clocks(&mut world, 0, -MONTH);
    let before = world.stamp().time_ms;
    restart(&mut world);
    assert!(world.stamp().time_ms > before);
    let lead = lead(&world);
    stays_at(&mut world, lead, 5);
}

#[test]
fn the_members_clocks_stop_a_leap_that_only_the_replicas_want() {
    let mut world = World::serving(3);
    set_clocks(&mut world, 0, MONTH);
    world.nodes_shift = 0;
    restart(&mut world);
    stays_at(&mut world, 0, 5);
}

fn correction(world: &World) -> Action {
    Action::SetTime(SetTime {
        cluster_ms: world.stamp().time_ms,
        clock_ms: world.unix_ms(),
    })
}

#[test]
fn the_admins_bring_back_a_time_that_was_pushed_ahead_whatever_the_clocks_say_by_then() {
    for wall in [0, MONTH] {
        let mut world = World::serving(3);
        set_clocks(&mut world, 0, MONTH);
        restart(&mut world);
        set_clocks(&mut world, 0, wall);
        stays_at(&mut world, MONTH, 3);
        world.must(correction(&world));
        stays_at(&mut world, 0, 5);
    }
}

#[test]
fn the_admins_make_time_follow_clocks_that_were_set_forward() {
    let mut world = World::serving(3);
    set_clocks(&mut world, 0, MONTH);
    stays_at(&mut world, 0, 1);
    world.must(Action::SetTime(SetTime {
        cluster_ms: world.stamp().time_ms,
        clock_ms: world.unix_ms() + (MONTH - MINUTE) as u64,
    }));
    stays_at(&mut world, MONTH, 3);
}

#[test]
fn a_correction_that_hosts_hold_back_undoes_no_time_that_has_passed_since() {
    let mut world = World::serving(3);
    let held = correction(&world);
    set_clocks(&mut world, 0, MONTH);
    restart(&mut world);
    set_clocks(&mut world, 0, 0);
    world.must(held);
    stays_at(&mut world, MONTH, 1);
}

#[test]
fn a_recovery_from_old_disks_under_clocks_set_back_keeps_the_time() {
    let mut world = World::serving(3);
    let old: Vec<_> = world.replicas.iter().map(|it| it.disk.clone()).collect();
    world.run(30_000);
    let before = world.stamp().time_ms;
    world.script(0..3, |it| it.anchors = false);
    set_clocks(&mut world, 0, -MONTH);
    (0..5).for_each(|slot| world.kill_replica(slot));
    (world.replicas.iter_mut().zip(old)).for_each(|(replica, disk)| replica.disk = disk);
    restart(&mut world);
    assert!(world.stamp().time_ms < before);
    let order = world.recovery(|_| {});
    assert!(matches!(world.submit(&order, 10), Answer::Done { .. }));
    assert!(world.stamp().time_ms + 1000 >= before);
}
