//! Cold starts that come to nothing, and what they leave behind.

use super::{ms, shrunk::stop, world::World};
use crate::{
    Message, Role,
    disk::Disk,
    message::{Attempt, Body, RaftKind, Reply, Request},
};

const ATTEMPT: Attempt = Attempt {
    group: 1000,
    nonce: 1,
};

fn ask(world: &mut World, host: usize, attempt: Attempt) {
    let request = Body::Request(attempt, Request::Promise { forced: true });
    let (from, now) = (world.peer((host + 1) % 3), world.hosts[host].clock);
    world.replica(host).receive(now, from, Message(request));
}

fn stored_promise(world: &World, host: usize) -> u64 {
    Disk::load(&world.hosts[host].records()).unwrap().promised()
}

/// The first slot has promised, and votes in the old group again.
fn called_off(slots: u8) -> World {
    let mut world = World::running(slots, 0);
    let group = world.replica(1).group();
    ask(&mut world, 0, ATTEMPT);
    world.until(|world| stored_promise(world, 0) == ATTEMPT.group);
    world.settle();
    assert_eq!(world.replica(0).group(), group);
    world
}

#[test]
fn a_promise_that_was_called_off_bars_no_restart_beside_lost_slots() {
    for (slots, lost) in [(3, 2..3), (5, 3..5)] {
        let mut world = called_off(slots);
        lost.for_each(|host| world.kill_and_close(host));
        world.run(ms(3000));
        stop(&mut world, 0);
        world.restart(0);
        assert!(world.commit() < ms(2000));
    }
}

#[test]
fn a_learner_keeps_its_promise() {
    let mut world = World::running(3, 0);
    ask(&mut world, 0, ATTEMPT);
    world.hold(|from, _, body| {
        matches!(body, Body::Raft(it) if from == 0 && matches!(it.kind, RaftKind::Appended { .. }))
    });
    world.until(|world| world.role(0) == Role::Learner);
    world.run(ms(3000));
    assert_eq!(stored_promise(&world, 0), ATTEMPT.group);
}

/// Its coordinator still has the first answer, with a log from before this process voted again.
#[test]
fn an_attempt_that_was_called_off_gets_no_second_promise() {
    let mut world = called_off(3);
    world.hold(|_, _, body| matches!(body, Body::Reply(ATTEMPT, Reply::Refused)));
    ask(&mut world, 0, ATTEMPT);
    world.run(ms(100));
    assert!(world.held() == 1 && world.replica(0).is_voting());
}

#[test]
fn a_number_that_was_called_off_is_stored_again_before_it_is_promised_again() {
    let mut world = World::running(3, 0);
    ask(&mut world, 0, ATTEMPT);
    world.hosts[0].sync_time = ms(500);
    world.until(|world| world.role(0) == Role::Learner);
    world.until(|world| world.role(0) == Role::Voter);
    world.hold(|_, _, body| matches!(body, Body::Reply(_, Reply::Promised { .. })));
    let next = Attempt {
        nonce: 2,
        ..ATTEMPT
    };
    ask(&mut world, 0, next);
    world.weather.cuts = vec![(1, 0), (2, 0)];
    world.run(ms(20));
    assert_eq!(world.held(), 0);
    world.until(|world| world.held() > 0);
    assert_eq!(stored_promise(&world, 0), next.group);
}

#[test]
fn a_replica_that_was_paused_while_the_others_restarted_promises_nothing() {
    for (paused, step, seed) in (0..18).map(|it| (it % 3, 1 + it / 3 % 2, it as u64)) {
        let mut world = World::running(3, seed);
        let before = stored_promise(&world, paused);
        world.hosts[paused].paused_until = world.now + ms(12_000);
        world.isolate(&[paused]);
        let (first, second) = ((paused + step) % 3, (paused + 2 * step) % 3);
        world.run(ms(3000));
        for host in [first, second] {
            stop(&mut world, host);
            world.restart(host);
            world.until(|world| world.replica(host).is_voting());
        }
        world.run(world.hosts[paused].paused_until - world.now);
        // Only one of the new processes is heard at first.
        world.weather.cuts = vec![(second, paused)];
        world.hosts[paused].sync_time = ms(0);
        while world.now < world.hosts[paused].paused_until + ms(1000) {
            world.run(ms(1));
            assert_eq!(stored_promise(&world, paused), before);
        }
        world.weather.cuts.clear();
        world.settle();
    }
}
