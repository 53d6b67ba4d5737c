//! Logs that are behind the rank that their slots have noted elsewhere.

use super::{
    ms,
    world::{Image, World},
};
use crate::{Authorisation, Blocked, Position};

/// A group of three, a copy of each disk from before its last commit, and each slot's note.
fn with_old_copies() -> (World, Vec<Image>, Vec<Position>) {
    let mut world = World::running(3, 0);
    let copies = Vec::from_iter(world.hosts.iter().map(|it| it.disk.clone()));
    world.settle();
    let notes = Vec::from_iter((0..3).map(|host| world.replica(host).reached()));
    (world, copies, notes)
}

fn start(world: &mut World, host: usize, disk: Image, noted: Option<Position>) {
    world.restart_from(host, disk);
    world.replica(host).set_noted(noted);
}

fn blocked(world: &mut World) -> Option<Blocked> {
    world.run(ms(5000));
    world.replica(0).status().blocked
}

#[test]
fn one_log_that_is_behind_needs_no_admin() {
    let (mut world, copies, notes) = with_old_copies();
    world.hosts[0].disk = copies[0].clone();
    for (host, noted) in notes.into_iter().enumerate() {
        let disk = world.hosts[host].disk.clone();
        start(&mut world, host, disk, Some(noted));
    }
    world.settle();
}

#[test]
fn old_and_empty_logs_together_wait_for_their_volumes_through_restarts() {
    let (mut world, copies, mut notes) = with_old_copies();
    let volume = world.hosts[0].disk.clone();
    let disks = [copies[0].clone(), Image::new()];
    for _ in 0..2 {
        for host in 0..2 {
            start(&mut world, host, disks[host].clone(), Some(notes[host]));
        }
        assert_eq!(blocked(&mut world), Some(Blocked::Behind(vec![0, 1])));
        notes = Vec::from_iter((0..3).map(|host| world.replica(host).reached()));
    }
    start(&mut world, 0, volume, Some(notes[0]));
    world.settle();
}

#[test]
fn slots_that_keep_no_notes_found_a_cluster_but_need_an_admin_after_a_power_cut() {
    let mut world = World::new(3, 0);
    (0..3).for_each(|host| world.replica(host).set_noted(None));
    world.settle();
    for host in 0..3 {
        world.restart(host);
        world.replica(host).set_noted(None);
    }
    assert_eq!(blocked(&mut world), Some(Blocked::Behind(vec![0, 1, 2])));
    let recovery = Authorisation {
        group_above: Some(100),
        ..Authorisation::default()
    };
    world.replica(0).authorise(recovery).unwrap();
    world.settle();
}

#[test]
fn the_note_of_an_abandoned_history_falls_once_its_slot_votes() {
    let mut world = World::running(3, 0);
    let abandoned = Position {
        term: 1 << 60,
        index: 2,
    };
    start(&mut world, 0, Image::new(), Some(abandoned));
    world.settle();
    assert!(world.replica(0).reached() < abandoned);
}
