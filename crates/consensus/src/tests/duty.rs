//! A cold start needs only the slots on duty.

use std::{collections::BTreeSet, time::Duration};

use super::{
    checker::Chain,
    ms,
    world::{Image, World},
};
use crate::{
    Authorisation, Blocked, Position, Role,
    duty::{Answer, Duty, Shift, SlotSet, needed_by},
    message::{Body, Reply},
};

const LOST: [usize; 2] = [0, 1];

/// These slots have been silent for long.
pub fn without(slots: u8, lost: &[usize], seed: u64) -> World {
    lose(World::running(slots, seed), lost)
}

fn lose(mut world: World, lost: &[usize]) -> World {
    lost.iter().for_each(|&host| world.kill(host));
    world.run(ms(12_000));
    world.commit();
    world
}

/// From their start until a commit.
fn restart(world: &mut World, hosts: &[usize], down_for: Duration) -> Duration {
    hosts.iter().for_each(|&host| world.kill(host));
    world.run(down_for);
    hosts.iter().for_each(|&host| world.restart(host));
    world.commit()
}

fn disks(world: &World, hosts: &[usize]) -> Vec<(usize, Image)> {
    Vec::from_iter(hosts.iter().map(|&it| (it, world.hosts[it].disk.clone())))
}

fn go_back(world: &mut World, disks: Vec<(usize, Image)>) {
    (disks.into_iter()).for_each(|(host, disk)| world.restart_from(host, disk));
}

#[track_caller]
fn assert_waits_for(world: &mut World, host: usize, silent: &[u8]) {
    world.run(ms(5000));
    let blocked = world.replica(host).status().blocked;
    assert_eq!(blocked, Some(Blocked::Silent(silent.into())));
}

/// Those that were lost return in the end.
fn assert_starts_cold(mut world: World, lost: &[usize], restarted: &[usize], down_for: u64) {
    let took = restart(&mut world, restarted, ms(down_for));
    assert!(took < ms(1500), "{lost:?}, then {restarted:?}: {took:?}");
    lost.iter().for_each(|&host| world.restart(host));
    world.settle();
    assert!(world.replica(0).status().off_duty.is_empty());
}

const DOWN_FOR: [u64; 4] = [0, 300, 2000, 14_000];

#[test]
fn any_can_restart_together_while_each_commit_needs_one_that_runs_on() {
    let cases: [(u8, &[usize], &[usize]); 5] = [
        (5, &[0, 1], &[2, 3]),
        (5, &[2, 3], &[0, 1]),
        (5, &[0, 1], &[3, 4]),
        (5, &[4], &[2, 3]),
        (3, &[0], &[1]),
    ];
    for (slots, lost, restarted) in cases {
        for (seed, down_for) in (0..).zip(DOWN_FOR) {
            assert_starts_cold(without(slots, lost, seed), lost, restarted, down_for);
        }
    }
}

#[test]
fn more_than_that_need_witnesses_or_every_slot() {
    let cases: [(u8, &[usize], &[usize]); 4] = [
        (5, &[4], &[1, 2, 3]),
        (5, &[0, 1], &[2, 3, 4]),
        (5, &[4], &[0, 1, 2, 3]),
        (3, &[0], &[1, 2]),
    ];
    for (slots, lost, restarted) in cases {
        for (seed, down_for) in (0..).zip(DOWN_FOR) {
            let mut first = Chain::default();
            first.is_witnessed = true;
            let mut world = World::beginning_with(first, slots, seed);
            world.settle();
            world.run(ms(4000));
            assert_starts_cold(lose(world, lost), lost, restarted, down_for);
        }
        let mut world = without(slots, lost, 0);
        restarted.iter().for_each(|&host| world.restart(host));
        let silent = Vec::from_iter(lost.iter().map(|&it| it as u8));
        assert_waits_for(&mut world, restarted[0], &silent);
        lost.iter().for_each(|&host| world.restart(host));
        world.settle();
    }
}

#[test]
fn neither_a_lost_historys_log_nor_an_earlier_ones_witnesses_excuse_a_slot() {
    let set = |slots: &[u8]| SlotSet::from_iter(slots.iter().copied());
    let (present, lost) = (Duty::default(), Duty::without(set(&[3, 4])));
    let answer = |slot, term, duty, has_run_on| Answer {
        slot,
        rank: Position { term, index: 9 },
        duty,
        has_run_on,
    };
    let answers = [answer(0, 1, &present, true), answer(1, 2, &lost, false)];
    let needed = |witnessed| needed_by(&answers, witnessed, 5);
    assert_eq!(needed(None), SlotSet::all(5));
    assert_eq!(needed(Some(answers[0].rank)), SlotSet::all(5));
    assert_eq!(needed(Some(answers[1].rank)), set(&[0, 1, 2]));
}

/// The world also fails on any message or record of the later format.
#[test]
fn before_the_raise_every_slot_stays_on_duty() {
    for (slots, lost, restarted) in [(5, &LOST[..], &[2, 3][..]), (3, &[0], &[1])] {
        let mut world = World::raised_at(usize::MAX, slots, 0);
        world.settle();
        lost.iter().for_each(|&host| world.crash(host));
        world.run(ms(12_000));
        restarted.iter().for_each(|&host| world.restart(host));
        let silent = Vec::from_iter(lost.iter().map(|&it| it as u8));
        assert_waits_for(&mut world, 2, &silent);
        lost.iter().for_each(|&host| world.restart(host));
        world.settle();
    }
}

#[test]
fn lost_slots_go_off_duty_in_time_however_often_the_leader_changes() {
    for (slots, lost) in [(5, &LOST[..]), (5, &[4]), (3, &[0])] {
        let mut world = World::running(slots, 0);
        lost.iter().for_each(|&host| world.kill(host));
        let (began, mut terms) = (world.now, BTreeSet::new());
        while world.now < began + ms(13_000) {
            let leader = world.leader().unwrap_or(2);
            terms.insert(world.replica(leader).applied().term);
            let slow = [(world.peer(leader).incarnation, ms(1000))];
            for host in world.live() {
                world.replica(host).set_handicaps(slow.into());
            }
            world.run(ms(3250));
        }
        let off_duty = world.replica(2).status().off_duty;
        assert_eq!((terms.len(), off_duty.len()), (4, lost.len()), "{lost:?}");
    }
}

/// They have not heard the other two for long, but those have only just gone.
#[test]
fn the_time_in_which_a_replica_was_cut_off_itself_demotes_nobody() {
    let mut world = World::running(5, 0);
    world.isolate(&LOST);
    world.run(ms(9000));
    world.weather.cuts.clear();
    world.isolate(&[2, 3]);
    world.until(|world| {
        world
            .replica(4)
            .leader()
            .is_some_and(|it| it.slot != 2 && it.slot != 3)
    });
    let slow = [(world.peer(4).incarnation, ms(1000))];
    world.replica(4).set_handicaps(slow.into());
    world.run(ms(7000));
    assert!(LOST.contains(&world.leader().unwrap()));
    assert_eq!(world.replica(4).voters(), 5);
}

#[test]
fn a_slot_that_only_the_leader_misses_stays_on_duty() {
    let mut world = World::running(3, 0);
    let leader = world.leader().unwrap();
    let (cut, third) = ((leader + 1) % 3, (leader + 2) % 3);
    world.replica(third).set_bad_links(true);
    world.weather.cuts = vec![(leader, cut), (cut, leader)];
    world.run(ms(15_000));
    assert_eq!(world.leader(), Some(leader));
    world.kill(leader);
    world.commit();
}

#[test]
fn a_slot_that_returns_is_ready_only_once_another_can_be_lost() {
    for (seed, next) in [(0, 1), (1, 2), (2, 1), (3, 2)] {
        let mut world = without(3, &[0], seed);
        // It then votes from the start.
        if seed > 1 {
            (1..3).for_each(|host| world.restart(host));
        }
        world.restart(0);
        world.until(|world| world.replica(0).is_voting());
        world.kill(next);
        world.commit();
    }
}

/// The price. The two that run may be clones, whose twins have started cold with the third.
#[test]
fn slots_that_return_stand_in_for_one_on_duty_only_once_the_admins_call_it_dead() {
    for (slots, lost, dead) in [
        (5, &LOST[..], vec![4]),
        (5, &LOST, vec![2, 3]),
        (3, &[0], vec![1]),
    ] {
        let mut world = without(slots, lost, 0);
        dead.iter().for_each(|&it| world.kill(it.into()));
        lost.iter().for_each(|&host| world.restart(host));
        world.run(ms(2000));
        world.confirm(0);
        assert_waits_for(&mut world, 0, &dead);
        assert!(world.is_waiting(0));
        let leave = Authorisation {
            dead,
            ..Authorisation::default()
        };
        world.replica(0).authorise(leave).unwrap();
        world.settle();
    }
}

#[test]
fn an_empty_disk_for_the_awaited_slot_ends_the_wait_too() {
    let mut world = without(3, &[0], 0);
    world.kill(1);
    assert_waits_for(&mut world, 2, &[1]);
    world.restart_from(1, Image::new());
    world.settle();
}

#[test]
fn the_dead_are_made_up_for_by_slots_that_are_off_duty() {
    let mut world = without(5, &LOST, 0);
    world.kill(4);
    world.restart(3);
    world.run(ms(1000));
    let leave = Authorisation {
        dead: vec![4],
        ..Authorisation::default()
    };
    world.replica(2).authorise(leave).unwrap();
    assert_waits_for(&mut world, 2, &[0, 1, 4]);
    world.restart(0);
    world.settle();
}

#[test]
fn old_disks_from_when_slots_were_off_duty_start_nothing_once_those_have_returned() {
    let mut world = without(5, &LOST, 0);
    let old = disks(&world, &[2, 3]);
    LOST.into_iter().for_each(|host| world.restart(host));
    world.settle();
    world.isolate(&[4]);
    world.commit();
    world.weather.cuts.clear();
    world.isolate(&LOST);
    go_back(&mut world, old);
    assert_waits_for(&mut world, 4, &[0, 1]);
    world.weather.cuts.clear();
    world.settle();
}

/// The last honest slot has stored the others' return, and never heard that it was committed.
#[test]
fn a_shift_that_may_be_committed_makes_its_slots_needed() {
    let mut world = without(5, &LOST, 0);
    let old = disks(&world, &[2, 3]);
    LOST.into_iter().for_each(|host| world.restart(host));
    world.until(|world| !world.hosts[4].duty().is_settled());
    world.hold(|_, to, _| to == 4);
    world.run(ms(3000));
    world.commit();
    world.kill(4);
    world.release();
    world.isolate(&LOST);
    go_back(&mut world, old);
    world.restart(4);
    assert_waits_for(&mut world, 4, &[0, 1]);
    world.weather.cuts.clear();
    world.settle();
}

/// The honest slot's reports are from before the others returned.
#[test]
fn the_answers_say_who_is_needed_whatever_the_reports_said() {
    let mut world = without(3, &[0], 0);
    let (old, stale) = (disks(&world, &[1]), world.hosts[2].duty());
    world.restart(0);
    world.settle();
    world.isolate(&[2]);
    world.commit();
    world.weather.cuts.clear();
    world.isolate(&[0]);
    go_back(&mut world, old);
    world.restart(2);
    world.forge(move |body| {
        if let Body::Reply(_, Reply::Promised { has_run_on, .. }) = body {
            *has_run_on = true;
        }
        if let Body::Pong { report, .. } = body {
            report.has_run_on = true;
            report.duty = report.duty.take().map(|it| (it.0, stale.clone()));
            report.stored = report.stored.map(|it| Position { index: 1, ..it });
        }
    });
    let answers = std::rc::Rc::new(std::cell::Cell::new(0));
    let counter = answers.clone();
    world.hold(move |_, _, body| {
        counter.update(|it| it + u32::from(matches!(body, Body::Reply(_, Reply::Promised { .. }))));
        false
    });
    world.run(ms(5000));
    assert!(answers.get() > 0 && world.role(1) == Role::Outside);
}

#[test]
fn a_commit_is_on_most_slots_by_each_duty_that_may_hold() {
    let set = |slots: &[u8]| SlotSet::from_iter(slots.iter().copied());
    let shift = |off, dead| {
        Some(Shift {
            off: set(off),
            dead: set(dead),
        })
    };
    let mut duty = Duty::without(set(&[0, 1]));
    duty.put(7, shift(&[3, 4], &[]));
    assert!(!duty.is_met_by(set(&[2, 3, 4]), 5) && !duty.is_met_by(set(&[0, 1, 2, 3]), 5));
    assert!(duty.is_met_by(SlotSet::all(5), 5) && duty.needed(5) == SlotSet::all(5));
    duty.put(7, shift(&[], &[4]));
    assert!(duty.is_met_by(set(&[0, 2, 3]), 5) && !duty.is_met_by(set(&[0, 1, 2]), 5));
    duty.commit(7);
    assert_eq!(duty, Duty::default());
}

/// Its first leader has no time to name the duty anew.
#[test]
fn a_new_group_inherits_the_duty() {
    let mut world = without(3, &[0], 0);
    world.restart(1);
    let group = world.replica(2).group();
    world.until(|world| world.replica(2).group() > group);
    assert_eq!(world.replica(2).status().off_duty, [0]);
}

/// The two that are cut off could not tell that from a quiet spell, and would go on later with any third.
#[test]
fn old_disks_form_no_group_beside_replicas_that_run_on_unheard() {
    let mut world = without(5, &[3, 4], 0);
    let first = disks(&world, &[0, 1, 2]);
    (3..5).for_each(|host| world.restart(host));
    world.run(ms(6000));
    LOST.into_iter().for_each(|host| world.crash(host));
    world.run(ms(6000));
    world.isolate(&[3, 4]);
    go_back(&mut world, first);
    assert_waits_for(&mut world, 2, &[3, 4]);
    world.weather.cuts.clear();
    world.settle();
}

/// It votes in a group that began with the latest log, and has none of that log.
#[test]
fn a_founder_that_has_stored_nothing_has_not_run_on() {
    let mut world = without(3, &[0], 0);
    let group = world.replica(1).group();
    world.restart(2);
    // So that it does not coordinate.
    world.replica(2).hand_over();
    world.hold(|_, to, body| to == 2 && matches!(body, Body::Raft(_)));
    world.until(|world| world.replica(2).group() > group);
    assert_eq!(world.role(2), Role::Voter);
    world.restart(1);
    assert_waits_for(&mut world, 1, &[0]);
}

/// They vote from a cold start on, and the shift that puts them on duty never reaches the third slot.
fn led_with_a_voter_that_is_off_duty() -> (World, usize) {
    let mut world = without(3, &[0], 0);
    (0..3).for_each(|host| world.restart(host));
    world.until(|world| world.leader().is_some());
    let leader = world.leader().unwrap();
    world.kill(3 - leader);
    assert_eq!(world.replica(0).voters(), 3);
    (world, leader)
}

#[test]
fn voters_that_are_off_duty_make_no_early_commit_and_no_stand() {
    let (mut world, leader) = led_with_a_voter_that_is_off_duty();
    let before = world.history.len();
    world.hurries = true;
    assert!(world.replica(0).stand().is_none() && world.propose(leader, 1, 0));
    world.run(ms(3000));
    assert_eq!(world.history.len(), before);
}

/// The leader may be a clone, whose twin has started cold with the third.
#[test]
fn nor_do_they_confirm() {
    let (mut world, leader) = led_with_a_voter_that_is_off_duty();
    world.confirm(0);
    world.run(ms(3000));
    assert!(world.is_waiting(0));
    world.restart(3 - leader);
    world.until(|world| !world.is_waiting(0));
}
