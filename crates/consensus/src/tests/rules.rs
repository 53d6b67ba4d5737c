//! One scripted run for each rule of safety. Those of the disk, the quorum and the round also have unit tests.

use std::{cell::Cell, rc::Rc};

use super::{
    ms,
    world::{Image, World},
};
use crate::{
    Blocked, Message, Role,
    disk::Disk,
    message::{Attempt, Body, RaftKind, Reply, Request},
};

/// Three slots, of which the middle one leads.
fn three() -> World {
    let world = World::running(3, 0);
    assert_eq!(world.leader(), Some(1));
    world
}

fn is_ack(body: &Body) -> bool {
    matches!(body, Body::Raft(message) if matches!(message.kind, RaftKind::Appended { .. }))
}

#[test]
fn a_clone_gives_a_deposed_leader_neither_commits_nor_confirms() {
    let mut world = three();
    let clone = world.add_host(0, world.hosts[0].disk.clone());
    world.until(|world| world.role(clone) == Role::Learner);
    world.run(ms(2000));
    assert_eq!(world.role(clone), Role::Learner);

    // With its clock stopped, the old leader never notices.
    world.hosts[1].clock_rate = 0;
    world.hosts[clone].clock_rate = 0;
    world.isolate(&[1, clone]);
    assert!(world.propose(1, 1, 0));
    world.commit();
    world.confirm(1);
    world.confirm(clone);
    world.run(ms(5000));
    assert!(world.replica(1).is_leading() && world.is_waiting(clone));
    assert_eq!(
        (world.replica(1).machine().length, world.history.len()),
        (1, 2)
    );
}

#[test]
fn followers_that_stand_bound_a_commit_that_only_the_lost_leader_knows_of() {
    let mut world = three();
    world.hold(|_, _, body| {
        let is_bare =
            |it: &RaftKind| matches!(it, RaftKind::Append { entries, .. } if !entries.is_empty());
        matches!(body, Body::Raft(it) if !is_bare(&it.kind)) && !is_ack(body)
    });
    assert!(world.propose(1, 1, 0));
    world.until(|world| world.history.len() == 2);
    world.kill(1);
    assert_eq!(world.replica(0).machine().length, 1);
    world.confirm(0);
    world.until(|world| world.stands > 0);
    assert!(world.is_waiting(0));
}

#[test]
fn a_learner_that_has_fallen_far_behind_gets_no_vote() {
    let mut world = three();
    let clone = world.add_host(0, world.hosts[0].disk.clone());
    world.until(|world| world.role(clone) == Role::Learner);
    world.run(ms(500));
    world.hosts[clone].sync_time = ms(20_000);
    assert!(world.propose(1, 2000, 0));
    world.commit();
    world.isolate(&[0]);
    world.run(ms(3000));
    // The slot's vote has stayed with the process that can store a commit.
    world.weather.cuts.clear();
    world.run(ms(1000));
    world.kill(2);
    assert!(world.commit() < ms(1000));
}

#[test]
fn a_restarted_process_learns_before_it_votes() {
    let mut world = three();
    let group = world.replica(1).group();
    world.restart_from(0, Image::new());
    world.hosts[0].sync_time = ms(3000);
    world.run(ms(2500));
    assert_eq!(world.role(0), Role::Learner);
    world.hosts[0].sync_time = ms(2);
    world.settle();
    world.kill(2);
    world.commit();
    assert_eq!(world.replica(0).group(), group);
}

#[test]
fn only_durable_copies_count_towards_a_commit() {
    for slow in [[0, 1], [0, 2]] {
        let mut world = three();
        slow.iter()
            .for_each(|&host| world.hosts[host].sync_time = ms(500));
        assert!(world.commit() >= ms(500));
    }
}

#[test]
fn a_new_leader_answers_no_confirm_until_it_has_committed() {
    let mut world = three();
    world.propose(1, 1, 0);
    world.run(ms(50));
    world.weather.cuts = vec![(1, 0), (1, 2)];
    world.until(|world| world.history.len() == 2);
    world.kill(1);

    world.hold(|_, _, body| is_ack(body));
    world.confirm(0);
    world.until(|world| [0, 2].iter().any(|&host| world.role(host) == Role::Leader));
    world.run(ms(500));
    assert!(world.is_waiting(0) && world.replica(0).machine().length == 1);
    world.release();
    world.until(|world| !world.is_waiting(0));
}

#[test]
fn a_cold_start_waits_for_the_slot_with_the_last_honest_copy() {
    let mut world = three();
    let old = world.hosts[1].disk.clone();
    world.kill(0);
    world.commit();
    world.kill(2);
    world.restart_from(1, old);
    world.restart(0);
    world.run(ms(10_000));
    assert_eq!(
        world.replica(0).status().blocked,
        Some(Blocked::Silent(vec![2]))
    );

    world.restart(2);
    world.settle();
    assert_eq!(world.replica(0).machine().length, 3);
}

#[test]
fn a_promise_is_stored_before_it_is_made() {
    let mut world = three();
    world.hosts[2].sync_time = ms(1000);
    world.hold(|from, _, body| from == 2 && matches!(body, Body::Reply(_, Reply::Promised { .. })));
    (0..3).for_each(|host| world.restart(host));
    world.until(|world| world.held() > 0);
    let stored = Disk::load(&world.hosts[2].records()).unwrap();
    assert!(stored.promised() > stored.rank().unwrap().group());
}

#[test]
fn a_promise_is_refused_for_a_number_that_is_not_higher() {
    let mut world = three();
    world.hold(|_, _, body| matches!(body, Body::Reply(Attempt { nonce: 1, .. }, Reply::Refused)));
    ask_for_promise(&mut world, 1, 0, true);
    for group in [1000, 999] {
        ask_about(&mut world, 2, 0, Attempt { group, nonce: 1 }, true);
    }
    world.run(ms(100));
    assert_eq!(world.held(), 2);
}

#[test]
fn no_group_forms_if_a_slot_forgets_its_promise_before_the_last_answer() {
    let mut world = three();
    let old = world.hosts[1].disk.clone();
    let (answered, formed) = (Rc::new(Cell::new(None)), Rc::new(Cell::new(false)));
    let (note_answered, note_formed) = (answered.clone(), formed.clone());
    world.hold(move |from, _, body| {
        match body {
            Body::Reply(attempt, Reply::Promised { .. })
                if from == 1 && note_answered.get().is_none() =>
            {
                note_answered.set(Some(*attempt));
            }
            Body::Request(attempt, Request::Form { .. } | Request::FormAt { .. })
                if Some(*attempt) == note_answered.get() =>
            {
                note_formed.set(true)
            }
            _ => {}
        }
        false
    });
    (0..3).for_each(|host| world.restart(host));
    world.until(|_| answered.get().is_some());
    world.restart_from(1, old);
    world.settle();
    assert!(!formed.get());
}

#[test]
fn a_voter_that_has_promised_helps_the_old_group_no_more() {
    let mut world = three();
    world.kill(2);
    world.hold(|_, _, body| matches!(body, Body::Pong { .. }));
    ask_for_promise(&mut world, 1, 0, true);
    assert!(world.propose(1, 1, 0));
    world.confirm(1);
    world.run(ms(5000));
    assert!(world.history.len() == 1 && world.is_waiting(1));
}

#[test]
fn an_attempt_is_dropped_if_the_old_group_heals() {
    let mut world = three();
    let group = world.replica(1).group();
    // To slot 2 it seems that slots 0 and 2 have both restarted. The leader hears nothing of it.
    let clone = world.add_host(0, world.hosts[0].disk.clone());
    world.restart(2);
    world.isolate(&[0]);
    world.hold(|_, to, body| to == 1 && matches!(body, Body::Request(..)));
    world.weather.cuts.extend([(clone, 1), (1, clone)]);
    world.until(|world| world.held() > 0);

    world.kill(clone);
    world.weather.cuts.clear();
    world.settle();
    world.release();
    world.run(ms(1000));
    world.settle();
    assert_eq!(world.replica(2).group(), group);
}

#[test]
fn one_host_cannot_break_up_a_healthy_group() {
    let mut world = three();
    let group = world.replica(1).group();
    for victim in [0, 1] {
        ask_for_promise(&mut world, 2, victim, false);
    }
    for _ in 0..20 {
        world.restart_from(2, Image::new());
        world.hosts[2].clock_rate = 10;
        world.run(ms(300));
        assert!(world.commit() < ms(100));
    }
    assert_eq!(world.replica(1).group(), group);
}

fn ask_for_promise(world: &mut World, from: usize, to: usize, forced: bool) {
    let attempt = Attempt {
        group: 1000,
        nonce: 0,
    };
    ask_about(world, from, to, attempt, forced);
}

fn ask_about(world: &mut World, from: usize, to: usize, attempt: Attempt, forced: bool) {
    let message = Message(Body::Request(attempt, Request::Promise { forced }));
    let (now, from) = (world.hosts[to].clock, world.peer(from));
    world.replica(to).receive(now, from, message);
}

/// The first slot gets a disk from a later group, whose history every other disk has gone back from.
fn with_an_abandoned_disk() -> World {
    let mut other = three();
    for _ in 0..3 {
        (0..3).for_each(|host| other.restart(host));
        other.run(ms(4000));
    }
    let mut world = three();
    world.restart_from(0, other.hosts[0].disk.clone());
    world
}

fn stored_group(world: &World, host: usize) -> Option<u64> {
    let disk = Disk::load(&world.hosts[host].records()).unwrap();
    disk.rank().map(|it| it.group())
}

#[test]
fn a_later_groups_log_is_kept_while_nothing_bears_this_group_out() {
    let mut world = with_an_abandoned_disk();
    world.confirm(0);
    world.run(ms(5000));
    assert!(stored_group(&world, 0) > world.replica(1).group());
    assert!(world.is_waiting(0), "it would answer by its own state");
}

#[test]
fn a_disk_from_an_abandoned_group_learns_and_votes_in_one_that_is_borne_out() {
    let mut world = with_an_abandoned_disk();
    let group = world.replica(1).group();
    // Until it has written that log again, it does not take it for durable.
    world.run(ms(500));
    world.hosts[0].sync_time = ms(3000);
    (1..3).for_each(|host| world.replica(host).set_borne_out(true));
    world.run(ms(2500));
    assert_eq!(
        world.role(0),
        Role::Learner,
        "its old log vouches for nothing"
    );
    world.hosts[0].sync_time = ms(2);
    world.settle();
    world.kill(2);
    world.commit();
    assert_eq!(
        (world.replica(0).group(), stored_group(&world, 0)),
        (group, group)
    );

    (0..3).for_each(|host| world.restart(host));
    world.settle();
}

#[test]
fn two_groups_of_one_number_have_no_term_in_common() {
    let ranks = (0..12).map(|seed| {
        let disk = Disk::load(&World::running(3, seed).hosts[0].records()).unwrap();
        disk.rank().unwrap().term
    });
    assert_eq!(std::collections::BTreeSet::from_iter(ranks).len(), 12);
}

#[test]
fn a_disk_from_another_group_of_the_same_number_takes_this_groups_log_whichever_ranks_higher() {
    let mut orders = std::collections::BTreeSet::new();
    for seed in 0..12 {
        let rank = |world: &World| {
            Disk::load(&world.hosts[0].records())
                .unwrap()
                .rank()
                .unwrap()
        };
        let (mut other, mut world) = (World::new(3, seed + 100), World::running(3, seed));
        other.run(ms(4000));
        let (foreign, own) = (rank(&other), rank(&world));
        orders.extend((foreign.group() == own.group()).then_some(foreign > own));
        world.restart_from(0, other.hosts[0].disk.clone());
        (1..3).for_each(|host| world.replica(host).set_borne_out(true));
        world.settle();
        assert_eq!(rank(&world).term, world.replica(1).applied().term);
    }
    assert_eq!(orders.len(), 2);
}
