//! A group that needs a newcomer to go on says so in its log, before it commits or confirms anything.

use super::{
    duty::without,
    ms,
    shrunk::stop,
    world::{Image, World},
};
use crate::{
    Authorisation, Position,
    message::{Body, RaftKind},
};

fn gaps(world: &mut World, host: usize) -> usize {
    world.replica(host).machine().gaps
}

/// The admins go on without the slots that are cut off. Then the others go, and one returns on an empty disk. Gives
/// the note that it had.
fn overtake(world: &mut World, cut_off: &[usize], others: &[usize]) -> Position {
    let history = world.history.clone();
    world.isolate(cut_off);
    others.iter().for_each(|&host| world.restart(host));
    let leave = Authorisation {
        dead: Vec::from_iter(cut_off.iter().map(|&it| it as u8)),
        ..Authorisation::default()
    };
    world.replica(others[0]).authorise(leave).unwrap();
    world.until(|world| world.replica(others[0]).is_voting());
    world.commit();
    let noted = world.replica(others[0]).reached();
    others.iter().for_each(|&host| world.kill(host));
    world.history = history;
    world.weather.cuts.clear();
    world.restart_from(others[0], Image::new());
    noted
}

#[test]
fn replicas_that_were_declared_dead_while_they_ran_go_on_only_across_a_gap() {
    let mut lone = World::running(3, 0);
    lone.crash(0);
    lone.run(ms(3000));
    stop(&mut lone, 1);
    lone.run(ms(500));
    let cases: [(World, &[usize], &[usize]); 2] = [
        (without(5, &[0, 1], 0), &[3, 4], &[2, 0, 1]),
        (lone, &[2], &[1, 0]),
    ];
    for (mut world, cut_off, others) in cases {
        world.run(ms(500));
        overtake(&mut world, cut_off, others);
        world.confirm(cut_off[0]);
        world.until(|world| !world.is_waiting(cut_off[0]));
        assert_eq!(world.last_confirmed.gaps, 1);
        world.settle();
    }
}

#[test]
fn a_slot_whose_note_tells_of_a_later_group_bridges_no_gap() {
    for is_empty in [false, true] {
        let mut world = without(5, &[0, 1], 0);
        world.run(ms(500));
        let (group, old) = (world.replica(3).group(), world.hosts[2].disk.clone());
        let noted = overtake(&mut world, &[3, 4], &[2, 0, 1]);
        world.restart_from(2, if is_empty { Image::new() } else { old });
        world.replica(2).set_noted(Some(noted));
        world.confirm(3);
        world.until(|world| !world.is_waiting(3));
        assert!(world.replica(3).group() > group, "it has not started cold");
        world.settle();
    }
}

#[test]
fn nothing_commits_with_a_newcomers_help_before_the_gap_does() {
    for seed in 0..8 {
        let mut world = without(5, &[0, 1], seed);
        let leader = world.leader().unwrap();
        world.kill(5 - leader);
        let before = world.history.len();
        assert!(world.propose(leader, 1, 0));
        world.restart(5 - leader);
        world.until(|world| world.history.len() > before);
        assert_eq!(gaps(&mut world, leader), 1);
    }
}

#[test]
fn a_gap_is_bridged_behind_more_than_one_message_holds() {
    let mut world = without(5, &[0, 1], 0);
    let leader = world.leader().unwrap();
    world.kill(4);
    assert!(world.propose(leader, 20, 300_000));
    world.restart(4);
    assert!(world.until(|world| !world.is_waiting(leader)) < ms(2500));
}

/// Of three voters, one has crashed, and the other two have stored an entry. Also returns their leader.
fn with_an_entry_on_two_slots() -> (World, usize) {
    let mut world = World::raised_at(0, 5, 0);
    world.settle();
    world.run(ms(4000));
    let leader = world.leader().unwrap();
    // An unfit voter keeps the lost slots on duty.
    world.replica(4).set_bad_links(true);
    [0, 1].into_iter().for_each(|host| world.crash(host));
    world.run(ms(3000));
    world.crash(4);
    assert!(world.propose(leader, 1, 0));
    (world, leader)
}

#[test]
fn a_voter_that_lacks_the_gap_commits_nothing_before_it() {
    let (mut world, leader) = with_an_entry_on_two_slots();
    let before = world.history.len();
    world.run(ms(200));
    world.hold(move |_, to, body| {
        to == 5 - leader
            && matches!(body, Body::Raft(it) if matches!(it.kind, RaftKind::Append { .. }))
    });
    [0, 1].into_iter().for_each(|host| world.restart(host));
    world.run(ms(900));
    assert_eq!(world.history.len(), before);
    world.release();
    world.settle();
    assert_eq!(gaps(&mut world, leader), 1);
}

/// Two newcomers and the leader are then most slots, but only the voters say how far Raft commits.
#[test]
fn nor_does_one_whose_disk_hangs_until_a_second_newcomer_is_let_in() {
    let (mut world, leader) = with_an_entry_on_two_slots();
    let before = world.history.len();
    world.run(ms(200));
    world.hosts[5 - leader].sync_time = ms(3000);
    [0, 1].into_iter().for_each(|host| world.restart(host));
    world.run(ms(2500));
    assert_eq!(world.history.len(), before);
    world.hosts[5 - leader].sync_time = ms(2);
    world.settle();
    assert_eq!(gaps(&mut world, leader), 2);
}

#[test]
fn slots_that_return_or_restart_beside_a_majority_make_no_gap() {
    let mut world = without(5, &[0, 1], 0);
    for host in [0, 1, 2, 3, 4] {
        world.restart(host);
        world.settle();
        world.run(ms(1000));
    }
    assert_eq!(gaps(&mut world, 0), 0);
}

#[test]
fn a_cold_start_is_no_gap() {
    for seed in 0..8 {
        let mut world = without(5, &[0, 1], seed);
        (2..4).for_each(|host| world.restart(host));
        world.settle();
        assert_eq!(gaps(&mut world, 4), 0);
    }
}

/// It has never left the group.
#[test]
fn a_demoted_voter_that_has_run_on_is_no_newcomer() {
    let mut world = World::running(3, 0);
    world.isolate(&[0]);
    world.run(ms(1000));
    stop(&mut world, 1);
    world.weather.cuts.clear();
    world.settle();
    assert_eq!(gaps(&mut world, 2), 0);
}

#[test]
fn a_newcomer_gets_the_entries_behind_its_snapshot_before_it_has_acknowledged_that() {
    for seed in 0..8 {
        let mut world = without(5, &[0, 1], seed);
        let leader = world.leader().unwrap();
        let newcomer = 5 - leader;
        world.kill(newcomer);
        assert!(world.propose(leader, 1, 0));
        world.run(ms(10));
        let proposed = world.replica(leader).proposed_through().unwrap();
        world.hold(move |from, _, body| {
            matches!(body, Body::Raft(it) if from == newcomer && matches!(it.kind, RaftKind::Appended { .. }))
        });
        world.restart(newcomer);
        let took = world.until(|world| world.replica(newcomer).durable() >= proposed);
        assert!(took < ms(900), "{took:?}");
        world.release();
        world.settle();
    }
}
