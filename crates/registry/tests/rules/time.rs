//! Cluster time under clocks that all lie together.

use std::time::Duration;

use kedge_core::{
    format::Format,
    session::{Confirmed, ToNode},
};
use kedge_registry::{
    Clock, Output,
    admin::{Action, Answer, SetTime},
};

use crate::{
    recovery::{await_done, disks, restart_from},
    world::World,
};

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

/// The confirms that the nodes get within this time.
fn confirms(world: &mut World, duration: u64) -> Vec<Confirmed> {
    (world.nodes.iter_mut()).for_each(|it| it.boot.heard.clear());
    world.run(duration);
    let heard = world.nodes.iter().flat_map(|it| &it.boot.heard);
    let confirms = Vec::from_iter(heard.filter_map(|it| match it {
        ToNode::Confirmed(confirmed) => Some(Confirmed::clone(confirmed)),
        _ => None,
    }));
    assert!(!confirms.is_empty());
    confirms
}

/// Leaves out the answers that were on their way.
fn latest_times(world: &mut World, duration: u64) -> Vec<u64> {
    world.run(75);
    let latest = |it: &Confirmed| it.now.map_or(it.stamp.time_ms, |it| it.latest_ms);
    confirms(world, duration).iter().map(latest).collect()
}

#[test]
fn no_confirm_after_an_outage_gives_the_time_at_which_it_began() {
    for format in [Format::OLDEST, Format::NEWEST] {
        for (outage, restarts) in [
            (7000, false),
            (MINUTE, false),
            (MINUTE, true),
            (MONTH, false),
        ] {
            let mut world = World::at_format(3, format).with_members(3);
            let back_ms = world.unix_ms() + outage as u64;
            set_clocks(&mut world, outage, outage);
            (0..3)
                .filter(|_| restarts)
                .for_each(|slot| world.start_replica(slot));
            let times = latest_times(&mut world, 12_000);
            let behind = back_ms.saturating_sub(times.into_iter().min().unwrap());
            assert!(behind < 1500, "{behind} ms behind after {outage} ms");
        }
    }
}

/// One replica's clocks stand still during a pause, and another does not come back. Shortly before, their clocks and the
/// third's had moved by `earlier`.
fn miss_a_pause(earlier: [i64; 3], wait_ms: u64, pause: i64) {
    for after_leader in [0, 1] {
        let mut world = World::with_replicas(3).with_members(3);
        let stood = world.leader().unwrap() + after_leader;
        let shift = |world: &mut World, pause: i64| {
            world.nodes_shift = pause;
            for (place, earlier) in earlier.into_iter().enumerate() {
                let shift = earlier + if place == 0 { 0 } else { pause };
                world.replicas[(stood + place) % 3].shift = (shift as u64, shift);
            }
        };
        shift(&mut world, 0);
        world.run(wait_ms);
        let back_ms = world.unix_ms() + pause as u64;
        world.replicas[(stood + 1) % 3].is_cut_off = true;
        world.run(100);
        shift(&mut world, pause);
        let times = latest_times(&mut world, 15_000);
        let behind = back_ms.saturating_sub(times.into_iter().min().unwrap());
        assert!(behind < 1500, "{behind} ms behind after {pause} ms");
    }
}

#[test]
fn a_replica_that_missed_a_pause_does_not_count_a_vote_from_before_it() {
    for pause in [MINUTE, MONTH] {
        miss_a_pause([0; 3], 0, pause);
        miss_a_pause([0, 0, 1300], 31_000, pause);
    }
    miss_a_pause([0, 3000, 3000], 12_000, MONTH);
}

#[test]
fn nor_does_it_just_after_an_earlier_leap() {
    for wait_ms in [500, 3000, 12_000] {
        for pause in [5000, MINUTE] {
            miss_a_pause([0, 3000, 3000], wait_ms, pause);
        }
    }
}

#[test]
fn time_goes_on_whatever_the_members_say_or_fail_to_say() {
    for wall in [-MINUTE, i64::MIN] {
        let mut world = World::serving(3);
        world.stop_nodes(0..3);
        stays_at(&mut world, 0, 20);
        world.nodes_shift = wall;
        (0..3).for_each(|node| drop(world.reboot(node)));
        stays_at(&mut world, 0, 5);
        assert!(confirms(&mut world, 1000).iter().all(|it| it.now.is_none()));
    }
}

#[test]
fn a_leap_that_the_members_dispute_leaves_the_time_in_doubt() {
    let mut world = World::serving(3);
    set_clocks(&mut world, 0, MONTH);
    world.nodes_shift = 0;
    (0..5).for_each(|slot| world.start_replica(slot));
    let replicas_ms = world.unix_ms() + MONTH as u64;
    assert!(
        latest_times(&mut world, 8000)
            .iter()
            .all(|it| *it >= replicas_ms)
    );
    assert!(lead(&world) < 0);
    set_clocks(&mut world, 0, MONTH);
    world.run(2000);
    assert!(confirms(&mut world, 1000).iter().all(|it| it.now.is_none()));
}

#[test]
fn one_wrong_clock_leaves_the_time_in_doubt_only_until_two_others_have_outvoted_it() {
    let mut world = World::with_replicas(3).with_members(3);
    world.kill_replica(1);
    world.run(15_000);
    world.replicas[0].shift = (MINUTE as u64, 4 * MINUTE);
    world.run(3000);
    let is_wide = |it: &Confirmed| it.now.is_some_and(|it| it.is_wide());
    assert!(confirms(&mut world, 2000).iter().all(is_wide));
    stays_at(&mut world, 0, 2);
    world.start_replica(1);
    world.run(5000);
    assert!(confirms(&mut world, 1000).iter().all(|it| it.now.is_none()));
}

#[test]
fn a_clock_that_has_been_outvoted_is_named_and_costs_nothing_when_another_replica_stops() {
    let mut world = World::with_replicas(3).with_members(3);
    world.replicas[0].shift.1 = MONTH;
    world.start_replica(0);
    world.run(5000);
    assert_eq!(world.status().wrong_clocks, [0]);
    world.kill_replica(1);
    assert!(
        confirms(&mut world, 10_000)
            .iter()
            .all(|it| it.now.is_none_or(|it| !it.is_wide()))
    );
    stays_at(&mut world, 0, 2);
}

#[test]
fn a_clock_that_is_behind_is_named_and_sets_no_pace_when_another_replica_stops() {
    for restarts in [true, false] {
        let mut world = World::with_replicas(3).with_members(3);
        world.replicas[0].shift.1 = -60 * MINUTE;
        restarts.then(|| world.start_replica(0));
        world.run(5000);
        assert_eq!(world.status().wrong_clocks, [0]);
        world.kill_replica(1);
        world.run(200_000);
        assert!(confirms(&mut world, 5000).iter().all(|it| it.now.is_none()));
        stays_at(&mut world, 0, 2);
    }
}

/// A leap makes the leader forget the sound replica's vote until its next one.
#[test]
fn beside_an_outvoted_clock_one_that_leaps_does_not_take_time_along() {
    for other in [1, 2] {
        let mut world = World::with_replicas(3).with_members(3);
        let leader = world.leader().unwrap();
        world.replicas[leader].shift = (0, -MINUTE);
        world.run(4000);
        world.replicas[(leader + other) % 3].shift = (5000, 5000);
        for _ in 0..20 {
            world.run(100);
            assert!(lead(&world) <= 0, "{} ms ahead", lead(&world));
        }
        stays_at(&mut world, 0, 5);
    }
}

#[test]
fn a_clock_that_was_mended_unheard_speaks_against_one_that_has_leapt_since() {
    let mut world = World::with_replicas(3).with_members(3);
    let leader = world.leader().unwrap();
    let (mended, third) = ((leader + 1) % 3, (leader + 2) % 3);
    world.replicas[mended].shift = (0, -2 * MINUTE);
    world.run(6000);
    assert_eq!(world.status().wrong_clocks, [mended as u8]);
    world.replicas[mended].is_cut_off = true;
    world.run(3000);
    world.replicas[mended].shift = (0, 0);
    world.run(1000);
    world.replicas[leader].shift = (4 * MINUTE as u64, 4 * MINUTE);
    world.nodes_shift = 4 * MINUTE;
    world.run(3000);
    world.kill_replica(third);
    world.replicas[mended].is_cut_off = false;
    for _ in 0..15 {
        world.run(1000);
        assert!(lead(&world) < 1500, "{} ms ahead", lead(&world));
    }
}

#[test]
fn a_follower_whose_clocks_swing_holds_up_no_other_replica() {
    let mut world = World::with_replicas(3).with_members(3);
    let slot = (world.leader().unwrap() + 1) % 3;
    let mut answered = 0;
    (world.nodes.iter_mut()).for_each(|it| it.boot.heard.clear());
    for swing in 1..=1000 {
        world.replicas[slot].shift = (9000 * swing, [0, MINUTE][swing as usize % 2]);
        world.run(10);
    }
    for node in world.nodes.iter().filter(|it| it.boot.home != slot) {
        answered += node
            .boot
            .heard
            .iter()
            .filter(|it| matches!(it, ToNode::Confirmed(_)))
            .count();
    }
    assert!(answered >= 2 * 24, "{answered}");
    assert!(lead(&world).abs() < 1500);
}

#[test]
fn a_leader_whose_clock_keeps_leaping_stands_aside() {
    let mut world = World::with_replicas(3).with_members(3);
    let slot = world.leader().unwrap();
    for leap in 1..=100 {
        world.replicas[slot].shift = (9000 * leap, 0);
        world.run(100);
        assert!(leap < 30 || world.leader() != Some(slot), "at leap {leap}");
    }
    assert!(world.leader().is_some() && lead(&world).abs() < 1500);
}

#[test]
fn time_moves_again_when_its_first_count_is_long_after_a_correction() {
    let mut world = World::with_replicas(3).with_members(3);
    set_clocks(&mut world, 0, 20_000);
    restart(&mut world);
    set_clocks(&mut world, 0, 0);
    world.stop_nodes(0..3);
    world.run(3000);
    world.must(correction(&world));
    set_clocks(&mut world, 0, MINUTE);
    (0..3).for_each(|node| drop(world.reboot(node)));
    restart(&mut world);
    world.run(3000);
    stays_at(&mut world, MINUTE, 2);
}

#[test]
fn the_members_stop_a_leap_even_if_they_come_back_late() {
    for has_disk in [true, false] {
        let mut world = World::with_replicas(3).with_members(3);
        world.stop_nodes(0..3);
        world.run(1000);
        set_clocks(&mut world, 0, MONTH);
        world.nodes_shift = 0;
        world.replicas[0].disk.retain(|_| has_disk);
        restart(&mut world);
        (0..3).for_each(|node| drop(world.reboot(node)));
        world.run(2000);
        for slot in [1, 2] {
            world.start_replica(slot);
            world.run(5000);
        }
        stays_at(&mut world, 0, 2);
    }
}

#[test]
fn one_replicas_clock_dates_no_nodes_certificate() {
    let mut world = World::with_replicas(3).with_members(3);
    world.replicas[0].shift.1 = MONTH;
    world.start_replica(0);
    world.run(3000);
    world.reboot(0);
    let dates = |world: &World| {
        let date = |it: &ToNode| match it {
            ToNode::Admitted(it) => {
                Some(u64::from_be_bytes(it.certificate[..].try_into().unwrap()))
            }
            _ => None,
        };
        Vec::from_iter(world.nodes[0].boot.heard.iter().filter_map(date))
    };
    world.until(5000, |it| !dates(it).is_empty());
    assert_eq!(world.nodes[0].boot.home, 0);
    assert!(dates(&world)[0].abs_diff(world.unix_ms()) < 1500);
}

#[test]
fn the_doubt_ends_when_the_clocks_are_mended_even_if_time_has_gone_ahead() {
    let mut world = World::with_replicas(3).with_members(3);
    set_clocks(&mut world, 0, MONTH);
    world.nodes_shift = MINUTE;
    restart(&mut world);
    assert!(confirms(&mut world, 2000).iter().all(|it| it.now.is_some()));
    set_clocks(&mut world, 0, 0);
    world.run(12_000);
    assert!(confirms(&mut world, 1000).iter().all(|it| it.now.is_none()));
}

/// To this replica, the others' votes look as if a cut had held them up.
#[test]
fn just_after_a_break_votes_that_may_be_late_do_not_outvote_a_replicas_own() {
    let mut world = World::with_replicas(3).with_members(3);
    let is_answered = |world: &mut World, duration| {
        world.nodes[0].boot.heard.clear();
        world.run(duration);
        (world.nodes[0].boot.heard.iter()).any(|it| matches!(it, ToNode::Confirmed(_)))
    };
    world.replicas[world.nodes[0].boot.home].shift = (3000, 3000);
    world.run(10);
    assert!(!is_answered(&mut world, 2000));
    assert!(is_answered(&mut world, 1000));
}

#[test]
fn late_votes_of_a_dead_process_do_not_take_the_place_of_its_successors() {
    const LATE_MS: u64 = 6000;
    let mut world = World::with_replicas(3).with_members(3);
    let leader = world.leader().unwrap();
    let (slot, slow) = ((leader + 1) % 3, (leader + 2) % 3);
    // One wrong clock is allowed, and leaves the median to the other two.
    world.replicas[slow].frozen_at = Some(world.now);
    let hearer = world.replicas[leader].process.as_ref().unwrap().0;
    let clock = |world: &World, ago_ms| Clock {
        since_boot: Duration::from_millis(world.now - ago_ms),
        unix_ms: world.unix_ms() - ago_ms,
    };
    // Processes have random ids, so either may be the first of the two.
    for _ in 0..4 {
        let (dead, mut process) = world.replicas[slot].process.take().unwrap();
        world.start_replica(slot);
        world.run(LATE_MS);
        // A cut has held up the last that it sent.
        for _ in 0..LATE_MS / 10 {
            let (then, now) = (clock(&world, LATE_MS), clock(&world, 0));
            while let Some(output) = process.poll(then) {
                if let Output::ToReplica(to, message) = output
                    && to == hearer
                {
                    (world.process(leader).unwrap()).receive_replica(now, dead, message);
                }
            }
            world.run(10);
            assert!(lead(&world) > -1500, "{} ms behind", -lead(&world));
        }
        assert_eq!(world.leader(), Some(leader));
    }
}

#[test]
fn ever_later_votes_and_one_wrong_clock_do_not_hold_time_back_unseen() {
    for is_outvoted in [true, false] {
        let mut world = World::with_replicas(3).with_members(3);
        let leader = world.leader().unwrap();
        let (late, slow) = ((leader + 1) % 3, (leader + 2) % 3);
        if is_outvoted {
            world.replicas[slow].shift.1 = -60 * MINUTE;
            world.run(5000);
        }
        world.replicas[slow].frozen_at = Some(world.now);
        for _ in 0..200 {
            world.replicas[late].lag_ms += 50;
            world.run(100);
            let status = world.status();
            let latest_ms = (status.time_in_doubt).map_or(status.stamp.time_ms, |it| it.latest_ms);
            let behind = world.unix_ms().saturating_sub(latest_ms);
            assert!(behind < 2500, "{behind} ms behind");
        }
        assert!(!is_outvoted || lead(&world) > -1500);
        assert_eq!(world.leader(), Some(leader));
    }
}

/// One follower's clocks gain `gain_ms` in each 10, and the other's messages come ever later.
fn ask_a_slow_follower_beside_a_jam(gain_ms: u64) {
    let mut world = World::with_replicas(3).with_members(3);
    let leader = world.leader().unwrap();
    let (late, slow) = ((leader + 1) % 3, (leader + 2) % 3);
    let stopped_at = world.now;
    for step in 0..2000 {
        world.replicas[slow].frozen_at = Some(stopped_at + step * gain_ms);
        world.replicas[late].lag_ms += 40;
        world.run(10);
        let status = world.process(slow).unwrap().status();
        let latest_ms = (status.time_in_doubt).map_or(status.stamp.time_ms, |it| it.latest_ms);
        let is_answered = (world.nodes.iter_mut().filter(|it| it.boot.home == slow))
            .flat_map(|it| std::mem::take(&mut it.boot.heard))
            .any(|it| matches!(it, ToNode::Confirmed(_)));
        let behind = world.unix_ms().saturating_sub(latest_ms);
        assert!(
            !is_answered || behind < 3000,
            "its time is old: {behind} ms"
        );
    }
}

#[test]
fn a_replica_whose_clock_stands_knows_a_late_vote_by_the_others_clocks() {
    ask_a_slow_follower_beside_a_jam(0);
}

/// A known issue: see docs/internals/time.md. To that replica, the one right clock is one that races.
#[test]
#[should_panic(expected = "its time is old")]
fn known_issue_a_replica_whose_clock_crawls_is_slow_to_know_a_late_vote() {
    ask_a_slow_follower_beside_a_jam(1);
}

#[test]
fn a_late_vote_still_speaks_against_a_clock_that_is_far_ahead() {
    for lag_ms in [1400, 5000] {
        let mut world = World::with_replicas(3).with_members(3);
        let leader = world.leader().unwrap();
        let (late, fast) = ((leader + 1) % 3, (leader + 2) % 3);
        world.replicas[late].lag_ms = lag_ms;
        world.run(2 * lag_ms);
        world.replicas[fast].shift = (MINUTE as u64, 4 * MINUTE);
        world.run(5000);
        for _ in 0..50 {
            world.run(100);
            assert_eq!(world.status().time_in_doubt, None);
            assert!(lead(&world).abs() < 1500);
        }
    }
}

#[test]
fn what_is_answered_as_a_jam_clears_goes_by_the_votes_that_came_with_it() {
    // Between two of the replica's ticks, whenever those are.
    for phase_ms in [0, 7] {
        let mut world = World::with_replicas(3).with_members(3);
        let leader = world.leader().unwrap();
        for _ in 0..400 {
            (1..3).for_each(|it| world.replicas[(leader + it) % 3].lag_ms += 10);
            world.run(100);
        }
        world.run(phase_ms);
        assert!(world.leader() == Some(leader) && lead(&world) < -3000);
        let cleared_ms = world.unix_ms();
        world.end_lags();
        for confirm in confirms(&mut world, 5000) {
            let latest_ms = confirm.now.map_or(confirm.stamp.time_ms, |it| it.latest_ms);
            let behind = cleared_ms.saturating_sub(latest_ms);
            assert!(behind < 2500, "{behind} ms behind");
        }
    }
}

#[test]
fn time_catches_up_after_the_replicas_machines_were_suspended() {
    for slept in [5000, MINUTE] {
        let mut world = World::with_replicas(3).with_members(3);
        let back_ms = world.unix_ms() + slept as u64;
        set_clocks(&mut world, 0, slept);
        for slot in 0..3 {
            (world.process(slot).unwrap()).was_suspended(Duration::from_millis(slept as u64));
        }
        let earliest_ms = latest_times(&mut world, 3000).into_iter().min().unwrap();
        assert!(earliest_ms + 1500 > back_ms);
    }
}

/// A known issue: see docs/internals/time.md. To the replicas this is a step of their wall clocks, which they must ignore.
#[test]
#[should_panic(expected = "what has ended is served")]
fn known_issue_a_stop_that_no_kernel_notices_leaves_time_behind() {
    let mut world = World::with_replicas(3).with_members(3);
    let back_ms = world.unix_ms() + MINUTE as u64;
    set_clocks(&mut world, 0, MINUTE);
    let latest_ms = latest_times(&mut world, 12_000).into_iter().max().unwrap();
    assert!(latest_ms >= back_ms, "what has ended is served");
}

/// A known issue: see docs/internals/time.md. Two clocks can't show which of them is wrong.
#[test]
#[should_panic(expected = "the time is in doubt")]
fn known_issue_a_restart_beside_a_stopped_replica_forgets_which_clock_was_outvoted() {
    let mut world = World::with_replicas(3).with_members(3);
    world.replicas[0].shift.1 = MONTH;
    world.start_replica(0);
    world.run(5000);
    world.kill_replica(1);
    world.run(15_000);
    let is_sure = |it: &Confirmed| it.now.is_none_or(|it| !it.is_wide());
    assert!(confirms(&mut world, 2000).iter().all(is_sure));
    world.process(0).unwrap().hand_over();
    world.until(10_000, |it| {
        !it.replicas[0].process.as_ref().unwrap().1.is_needed()
    });
    world.start_replica(0);
    world.run(10_000);
    let confirms = confirms(&mut world, 2000);
    assert!(confirms.iter().all(is_sure), "the time is in doubt");
}

/// The link between replicas 1 and 2 takes 2 s each way, and then replica 0 restarts with its clock this far off.
fn restart_beside_a_slow_link(wall: i64) {
    let mut world = World::with_replicas(3).with_members(3);
    for replica in &mut world.replicas[1..] {
        (replica.lag_ms, replica.near) = (2000, Some(0));
    }
    world.run(20_000);
    world.replicas[0].shift.1 = wall;
    world.start_replica(0);
    world.run(60_000);
    let is_sure = |it: &Confirmed| it.now.is_none_or(|it| !it.is_wide());
    let is_sure = confirms(&mut world, 2000).iter().all(is_sure);
    assert!(is_sure, "the time is in doubt");
    for slot in 0..3 {
        let named = world.process(slot).unwrap().status().wrong_clocks;
        assert_eq!(named, Vec::from_iter((wall != 0).then_some(0)));
    }
}

#[test]
fn a_slow_link_alone_puts_no_time_in_doubt() {
    restart_beside_a_slow_link(0);
}

#[test]
fn a_far_clock_is_outvoted_across_a_slow_link() {
    restart_beside_a_slow_link(MONTH);
    restart_beside_a_slow_link(-MONTH);
}

/// A known issue: see docs/internals/time.md. No server can tell this from a true outage.
#[test]
#[should_panic(expected = "live secrets are hidden")]
fn known_issue_a_restart_with_most_clocks_ahead_takes_time_along() {
    let mut world = World::with_replicas(3).with_members(3);
    set_clocks(&mut world, 0, MONTH);
    restart(&mut world);
    assert!(lead(&world) < MINUTE, "live secrets are hidden");
}

/// Returns the earlier of its two times, less what the order may take, and the later, in seconds.
fn set_by(world: &mut World, step_ms: i64) -> (u32, u32) {
    let cluster_ms = world.stamp().time_ms;
    world.must(Action::SetTime(SetTime {
        cluster_ms,
        clock_ms: cluster_ms.saturating_add_signed(step_ms),
    }));
    let [from, to] = [0, step_ms].map(|it| (cluster_ms.saturating_add_signed(it) / 1000) as u32);
    (from.min(to) - 1, from.max(to))
}

#[test]
fn no_correction_is_forgotten() {
    let mut world = World::serving(3);
    // The second has the latest start, and is among those that are merged.
    let steps = [MONTH, MINUTE, -MONTH]
        .into_iter()
        .chain([2 * MONTH, -2 * MONTH].repeat(20));
    let passed = Vec::from_iter(steps.map(|it| set_by(&mut world, it)));
    let noted = &world.view().policy.time_corrections;
    assert_eq!(noted.len(), 32);
    assert!(world.view().policy.corrected_at_height > 0);
    for (early, late) in passed {
        assert!(noted.iter().any(|it| it.0 >= early && it.1 >= late));
    }
}

fn recover(world: &mut World, dead: &[u8]) {
    let order = world.recovery(|it| it.dead = dead.into());
    await_done(world, &order);
    world.run(3000);
}

#[test]
fn one_fast_clock_at_a_recovery_does_not_let_its_disk_outrank_the_next() {
    let mut world = World::serving(3);
    let old = disks(&world);
    world.replicas[4].shift.1 = MONTH;
    recover(&mut world, &[]);
    world.replicas[4].shift.1 = 0;
    let absent = disks(&world)[4].clone();
    world.run(10_000);
    restart_from(&mut world, old);
    world.kill_replica(4);
    world.run(3000);
    recover(&mut world, &[4]);

    let (era, mut last) = (world.view().era, disks(&world));
    last[4] = absent;
    restart_from(&mut world, last);
    assert_eq!(world.view().era, era);
}

#[test]
fn a_recovery_takes_no_time_from_the_clocks_of_dead_processes() {
    let mut world = World::serving(3);
    set_clocks(&mut world, 0, MONTH);
    restart(&mut world);
    // Each slot has other processes for a moment, whose clocks are still ahead. Their links outlast them.
    for slot in (0..5).cycle().take(20) {
        let replica = &mut world.replicas[slot];
        let kept = (replica.process.take(), replica.disk.clone());
        world.start_replica(slot);
        world.run(600);
        (world.replicas[slot].process, world.replicas[slot].disk) = kept;
        world.run(3000);
    }
    set_clocks(&mut world, 0, 0);
    world.run(1000);
    recover(&mut world, &[]);
    stays_at(&mut world, 0, 1);
}
