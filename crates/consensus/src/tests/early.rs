//! Followers that apply a commit before their leader knows of it. Two seeds in three run with them too.

use std::{cell::Cell, rc::Rc};

use super::{ms, world::World};
use crate::{
    Message, Position,
    message::{Body, RaftKind},
};

/// Slots 2 and 3 share a region, and one of them leads. Slots 0 and 1 are 65 ms away, and slot 4 is 80.
fn five() -> (World, usize) {
    let mut world = World::running(5, 0);
    world.hurries = true;
    let leader = world.leader().unwrap();
    assert!([2, 3].contains(&leader));
    (world, leader)
}

fn length(world: &mut World, host: usize) -> usize {
    world.replica(host).machine().length
}

#[test]
fn each_region_applies_a_hurried_command_as_it_arrives() {
    let (mut world, leader) = five();
    let before = length(&mut world, leader);
    world.propose(leader, 1, 0);
    world.run(ms(46));
    let applied = [0, 1, 4, leader].map(|host| length(&mut world, host) - before);
    assert_eq!(applied, [1, 1, 1, 0]);
}

#[test]
fn a_confirm_has_what_a_follower_applied_although_the_leader_never_learns_of_it() {
    let (mut world, leader) = five();
    let before = length(&mut world, leader);
    world.hold(move |_, to, body| {
        to == leader
            && matches!(body, Body::Raft(it) if matches!(it.kind, RaftKind::Appended { .. }))
    });
    world.propose(leader, 1, 0);
    world.run(ms(46));
    assert_eq!(length(&mut world, 0), before + 1);

    // The world checks each answer against all that any replica had applied.
    world.confirm(leader);
    world.run(ms(300));
    assert!(world.is_waiting(leader) && length(&mut world, leader) == before);
    world.replica(leader).hand_over();
    world.weather.cuts.extend((0..5).map(|to| (leader, to)));
    world.until(|world| world.leader().is_some_and(|it| it != leader));
    world.weather.cuts.clear();
    world.release();
    world.until(|world| !world.is_waiting(leader));
}

#[test]
fn followers_apply_no_more_than_was_offered() {
    let (mut world, leader) = five();
    let before = length(&mut world, leader);
    for host in (0..5).filter(|&it| it != leader) {
        // So that the last two commands share a sync.
        world.hosts[host].sync_time = ms(50);
        world.weather.cuts.push((host, leader));
    }
    // So that this follower hears of those acks before it may act on any.
    world.hold(|_, to, body| to == 0 && matches!(body, Body::Offer(_)));
    for _ in 0..2 {
        world.propose(leader, 1, 0);
        world.run(ms(5));
    }
    world.hosts[leader].sync_time = ms(5000);
    world.propose(leader, 1, 0);
    world.run(ms(300));
    world.release();
    world.run(ms(1));
    assert_eq!(length(&mut world, 0), before + 2);
}

#[test]
fn an_ack_to_an_earlier_leader_commits_nothing() {
    let (mut world, leader) = five();
    let (before, other) = (length(&mut world, leader), Rc::new(Cell::new(0)));
    let seen = other.clone();
    world.hold(move |_, to, body| match body {
        Body::Raft(message) if to != 0 && to != leader => {
            seen.set(if to == 1 { message.to } else { seen.get() });
            true
        }
        Body::Offer(_) => to != 0,
        _ => false,
    });
    world.propose(leader, 1, 0);
    world.run(ms(60));
    let Position { term, index } = world.replica(0).applied();
    let position = Position {
        term: term - 1,
        index: index + 9,
    };
    let (now, from, id) = (world.hosts[0].clock, world.peer(1), other.get());
    world
        .replica(0)
        .receive(now, from, Message(Body::Stored { id, position }));
    assert_eq!(length(&mut world, 0), before);
}
