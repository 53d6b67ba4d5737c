//! Five slots, of which two are lost and demoted.

use super::{
    ms,
    world::{Image, World},
};
use crate::{
    Message, Role,
    message::{Attempt, Body, RaftKind, Request},
};

const LOST: [usize; 2] = [0, 1];

/// Slot 2 or 3 leads.
fn shrunk(seed: u64) -> World {
    let mut world = World::running(5, seed);
    LOST.into_iter().for_each(|host| world.kill_and_close(host));
    world.run(ms(3000));
    world
}

fn voters(world: &mut World) -> usize {
    let leader = world.leader().unwrap();
    world.replica(leader).voters()
}

fn confirm_time(world: &mut World, host: usize) -> std::time::Duration {
    world.confirm(host);
    world.until(|world| !world.is_waiting(host))
}

#[test]
fn any_survivor_can_restart_with_any_disk_and_the_lost_get_their_votes_back() {
    for (seed, host, is_wiped) in [(0, 2, false), (1, 3, false), (2, 4, false), (3, 2, true)] {
        let mut world = shrunk(seed);
        let (group, other) = (world.replica(2).group(), if host == 4 { 3 } else { 4 });
        world.kill(host);
        let disk = world.hosts[host].disk.clone();
        world.restart_from(host, if is_wiped { Image::new() } else { disk });
        let waits = [confirm_time(&mut world, other), world.commit()];
        assert!(waits[0] + waits[1] < ms(2000), "{waits:?}");
        world.settle();
        LOST.into_iter().for_each(|host| world.restart(host));
        world.settle();
        world.run(ms(500));
        [2, 3].into_iter().for_each(|host| world.kill(host));
        world.commit();
        assert_eq!(world.replica(0).group(), group);
    }
}

#[test]
fn a_survivor_can_restart_again_at_any_moment() {
    for gap in (100..2000).step_by(100) {
        let mut world = shrunk(gap);
        world.restart(4);
        world.run(ms(gap));
        world.restart(4);
        world.settle();
    }
}

#[test]
fn two_voters_alone_neither_commit_nor_confirm() {
    let mut world = shrunk(0);
    let (leader, before) = (world.leader().unwrap(), world.history.len());
    world.kill(4);
    world.hurries = true;
    assert!(world.propose(leader, 1, 0));
    let follower = 5 - leader;
    world.confirm(follower);
    world.run(ms(3000));
    assert!(world.is_waiting(leader) && world.is_waiting(follower));
    assert_eq!(world.history.len(), before);
}

/// For all that the two voters know, clones of them have helped that later group to form.
#[test]
fn a_learner_that_has_promised_a_later_group_is_no_third_slot() {
    let mut world = shrunk(0);
    let leader = world.leader().unwrap();
    world.restart(0);
    let attempt = Attempt {
        group: 1000,
        nonce: 1,
    };
    let request = Body::Request(attempt, Request::Promise { forced: true });
    let (from, now) = (world.peer(4), world.hosts[0].clock);
    world.replica(0).receive(now, from, Message(request));
    // It may learn, but never gets far enough to vote.
    world.hold(|from, _, body| {
        matches!(body, Body::Raft(it) if from == 0 && matches!(it.kind, RaftKind::Appended { .. }))
    });
    world.until(|world| world.role(0) == Role::Learner);
    world.kill(4);
    world.release();
    let before = world.history.len();
    assert!(world.propose(leader, 1, 0));
    world.confirm(5 - leader);
    world.run(ms(3000));
    assert!(world.is_waiting(5 - leader));
    assert_eq!(world.history.len(), before);

    // Nor does that pass for a quorum, which would hold back the cold start for ever.
    for host in [1, 4] {
        world.restart(host);
        let (from, now) = (world.peer(0), world.hosts[host].clock);
        let request = Body::Request(attempt, Request::Promise { forced: true });
        world.replica(host).receive(now, from, Message(request));
    }
    world.settle();
    assert!(world.replica(leader).group() > Some(attempt.group));
}

#[test]
fn voters_that_were_only_cut_off_get_their_votes_back() {
    let mut world = World::running(5, 0);
    world.isolate(&LOST);
    world.run(ms(12_000));
    assert_eq!(voters(&mut world), 3);
    world.weather.cuts.clear();
    world.run(ms(3000));
    [2, 3].into_iter().for_each(|host| world.kill(host));
    world.commit();
}

#[test]
fn a_cut_that_moves_from_two_replicas_to_two_others_costs_an_election() {
    let pairs = || (0..5).flat_map(|one| (0..one).map(move |other| [one, other]));
    for (seed, first) in (0..).zip(pairs()) {
        for second in pairs().filter(|it| !it.iter().any(|host| first.contains(host))) {
            let mut world = World::running(5, seed);
            world.isolate(&first);
            world.run(ms([3000, 9000][seed as usize % 2]));
            world.weather.cuts.clear();
            world.isolate(&second);
            let is_connected = |host: usize| !second.contains(&host);
            let took = world.until(|world| {
                (0..5).any(|host| is_connected(host) && world.replica(host).is_leading())
            });
            assert!(took < ms(1200), "{first:?}, then {second:?}: {took:?}");
            let last = (0..5).find(|&it| is_connected(it) && !first.contains(&it));
            assert!(confirm_time(&mut world, last.unwrap()) < ms(1200));
        }
    }
}

#[test]
fn a_survivor_of_a_cut_can_stop_in_good_order_at_once_and_crash_ten_seconds_in() {
    for (host, is_planned) in [2, 3, 4]
        .into_iter()
        .flat_map(|it| [(it, true), (it, false)])
    {
        let mut world = World::running(5, 0);
        let group = world.replica(2).group();
        world.isolate(&LOST);
        world.run(ms(if is_planned { 1000 } else { 11_000 }));
        assert_eq!(voters(&mut world), if is_planned { 5 } else { 3 });
        if is_planned {
            world.replica(host).hand_over();
            let took = world.until(|world| !world.replica(host).is_needed());
            assert!(took < ms(1500), "{took:?}");
        }
        world.restart(host);
        assert!(world.commit() < ms(2000));
        assert_eq!(world.replica(host).group(), group);
    }
}

/// Three slots, of which one is lost. Another then stops in good order. Returns the last.
fn alone(lost: usize, stopping: usize, is_cut: bool) -> (World, usize) {
    let mut world = World::running(3, 0);
    match is_cut {
        true => world.isolate(&[lost]),
        false => world.kill_and_close(lost),
    }
    world.run(ms(3000));
    stop(&mut world, stopping);
    (world, 3 - lost - stopping)
}

pub fn stop(world: &mut World, host: usize) {
    world.replica(host).hand_over();
    let took = world.until(|world| !world.replica(host).is_needed());
    assert!(took < ms(1500), "{took:?}");
    world.kill_and_close(host);
}

#[test]
fn with_one_of_three_lost_the_others_can_restart_in_good_order_in_turn() {
    for (lost, step, is_cut) in (0..12).map(|it| (it % 3, 1 + it / 3 % 2, it < 6)) {
        let first = (lost + step) % 3;
        let (mut world, second) = alone(lost, first, is_cut);
        let group = world.replica(second).group();
        for (back, next) in [(first, second), (second, first)] {
            world.restart(back);
            assert!(world.commit() < ms(2000));
            world.until(|world| world.replica(back).is_voting());
            stop(&mut world, next);
        }
        world.weather.cuts.clear();
        world.restart(first);
        world.restart(lost);
        world.settle();
        world.run(ms(1000));
        world.kill(second);
        world.commit();
        assert_eq!(world.replica(first).group(), group);
    }
}

#[test]
fn a_stopping_leader_hands_over_to_the_last_voter_even_if_that_blames_its_links() {
    for (lost, step) in (0..6).map(|it| (it % 3, 1 + it / 3)) {
        let (first, mut world) = ((lost + step) % 3, World::running(3, 0));
        world.kill_and_close(lost);
        world.replica(3 - lost - first).set_bad_links(true);
        world.run(ms(3000));
        stop(&mut world, first);
        world.restart(first);
        assert!(world.commit() < ms(2000));
    }
}

#[test]
fn a_lone_voter_commits_confirms_and_stands_for_nothing_until_a_second_slot_is_there() {
    let (mut world, last) = alone(0, 2, true);
    let before = world.history.len();
    assert!(world.propose(last, 1, 0));
    world.confirm(last);
    world.run(ms(5000));
    assert!(world.is_waiting(last) && world.history.len() == before);
    assert!(world.replica(last).stand().is_none());
    world.weather.cuts.clear();
    world.settle();
}

#[test]
fn a_stop_in_good_order_just_after_others_hang_is_survived() {
    let three = (0..6).map(|it| (3, vec![it % 3], (it % 3 + 1 + it / 3) % 3));
    let five = (0..15).map(|it| (5, vec![it % 5, (it + 1) % 5], (it + 2 + it / 5) % 5));
    for (slots, hung, stopping) in three.chain(five) {
        for gap in [0, 200, 450] {
            let mut world = World::running(slots, 0);
            hung.iter().for_each(|&host| world.kill(host));
            world.run(ms(gap));
            world.replica(stopping).hand_over();
            let took = world.until(|world| !world.replica(stopping).is_needed());
            assert!(took < ms(2000), "{hung:?}, then {stopping}: {took:?}");
            world.restart(stopping);
            world.commit();
        }
    }
}

#[test]
fn a_stop_in_good_order_beside_a_hung_disk_is_survived_and_that_slot_votes_again_later() {
    for (hung, step) in (0..6).map(|it| (it % 3, 1 + it / 3)) {
        let (stopping, mut world) = ((hung + step) % 3, World::running(3, 0));
        world.hosts[hung].sync_time = ms(20_000);
        world.commit();
        world.run(ms(3000));
        stop(&mut world, stopping);
        world.run(ms(2000));
        world.restart(stopping);
        assert!(world.commit() < ms(2000));
        world.hosts[hung].sync_time = ms(2);
        world.settle();
    }
}

#[test]
fn a_voter_with_a_frozen_clock_has_its_vote_again_soon_after_anothers_stop() {
    let mut world = World::running(3, 0);
    world.hosts[0].clock_rate = 0;
    world.run(ms(2000));
    stop(&mut world, 2);
    assert!(world.until(|world| world.replica(0).is_voting()) < ms(1000));
    world.commit();
}

#[test]
fn a_stop_in_good_order_just_after_a_disk_hangs_is_survived() {
    let mut world = World::running(3, 0);
    world.hosts[2].sync_time = ms(60_000);
    world.commit();
    stop(&mut world, 0);
    world.restart(0);
    let (leader, before) = (world.leader().unwrap(), world.history.len());
    world.propose(leader, 1, 0);
    world.run(ms(10_000));
    assert!(world.history.len() > before, "nothing is committed");
}

/// If either leads, the stop also takes a hand-over.
#[test]
fn any_slot_can_stop_just_after_any_other_ones_disk_hangs() {
    for (hung, step) in (0..6).map(|it| (it % 3, 1 + it / 3)) {
        for gap in [0, 400, 900] {
            let (stopping, mut world) = ((hung + step) % 3, World::running(3, 0));
            world.hosts[hung].sync_time = ms(60_000);
            world.commit();
            world.run(ms(gap));
            world.replica(stopping).hand_over();
            let took = world.until(|world| !world.replica(stopping).is_needed());
            assert!(took < ms(2000), "{hung}, then {stopping}: {took:?}");
            world.kill_and_close(stopping);
            world.restart(stopping);
            let took = world.commit();
            assert!(took < ms(2000), "{hung}, then {stopping}: {took:?}");
        }
    }
}

/// In a quick roll, the last replica sees its links to both others break, and takes that for its own fault.
#[test]
fn a_voter_with_bad_links_keeps_its_vote_once_the_one_that_stopped_has_gone() {
    for (unfit, step) in (0..6).map(|it| (it % 3, 1 + it / 3)) {
        let (stopping, mut world) = ((unfit + step) % 3, World::running(3, 0));
        let gone = world.peer(stopping);
        stop(&mut world, stopping);
        // A link delivers its last messages before it ends.
        world.run(ms(100));
        for host in world.live() {
            world.replica(host).unlinked(gone);
        }
        world.replica(unfit).set_bad_links(true);
        for _ in 0..2000 {
            world.run(ms(1));
            assert!(world.replica(unfit).is_voting(), "{unfit}, {stopping}");
        }
    }
}
