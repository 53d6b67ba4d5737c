//! The registry starts from a log whose last entry ends a term, and may never have been committed.

use std::time::Duration;

use kedge_registry::admin::{Recover, Status};

use super::{LARGE, cluster, sever};
use crate::{
    clients::{Kind, PROBE_CLIENT, Served},
    oracle::forks::name_of,
    rollbacks::{
        hosts::Lot,
        stage::{SECOND, Stage},
    },
    violation::Checked,
    world::{DISK_DELAY, Event, Input, MachineId, World},
};

const INSTANT: Duration = Duration::from_micros(20);

fn status(world: &World) -> Status {
    let leader = world.processes[world.leader().unwrap()].registry();
    leader.unwrap().status()
}

#[track_caller]
fn run_until(world: &mut World, holds: impl Fn(&World) -> bool) -> Checked {
    let deadline = world.now + 3 * SECOND;
    while !holds(world) {
        assert!(world.now < deadline, "the scene does not come about");
        world.run_for(INSTANT)?;
    }
    Ok(())
}

impl Stage {
    /// Too large for the registry to carry.
    fn begin_a_large_write(&mut self, machine: MachineId) -> usize {
        let world = &mut self.world;
        let put = Kind::Write(world.put(name_of(world.clients.operations.len()), LARGE));
        world.begin(PROBE_CLIENT, put, Some(world.machines[machine].running[0]))
    }

    fn is_written(&self, write: usize) -> bool {
        let answer = &self.world.clients.operations[write].answer;
        matches!(answer, Some(Served::Written(_)))
    }

    /// The sequencer has moved to where it stays, and has made no write in its term.
    fn at_rest(seed: u64) -> Checked<(Self, MachineId)> {
        let mut stage = cluster(3, seed)?;
        stage.are_writing = false;
        stage.strike_as(0, "... rrr");
        stage.goes_on()?;
        stage.pass(9 * SECOND)?;
        let first = stage.world.processes[stage.world.sequencer().unwrap()].machine;
        Ok((stage, first))
    }

    fn strike_and_mend_the_cuts(&mut self, old: usize, lot: impl Fn(MachineId) -> char) {
        self.strike_as(old, &String::from_iter((0..6).map(lot)));
        self.world.network.cuts.clear();
    }
}

/// The leader is cut off with two members just after they have stored a write, and logs the end of the term. The other
/// replicas have that write acknowledged, and then go back. Gives whether they did have it.
fn end_a_term_without_a_quorum(seed: u64, sequencers_lot: char) -> Checked<bool> {
    let (mut stage, first) = Stage::at_rest(seed)?;
    let write = stage.begin_a_large_write(first);
    let world = &mut stage.world;
    let (pid, leading) = (world.sequencer().unwrap(), world.leader().unwrap());
    let leader = world.processes[leading].machine;
    let others = Vec::from_iter(world.nodes().filter(|it| *it != first));
    let followers = Vec::from_iter(world.replicas().filter(|it| *it != leader));
    run_until(world, |it| it.has_unapplied_writes(first))?;
    sever(world, &[&[leader], &others[..]].concat(), &followers);
    sever(world, &[leader], &[first]);
    // A reset link has it end the term well before it stands down.
    world.after(SECOND / 1000, Event::Input(leading, Input::Unlinked(pid)));
    let old = stage.mark();
    stage.world.run_for(SECOND / 10)?;
    sever(&mut stage.world, &others, &[first]);
    stage.world.run_for(2 * SECOND)?;
    if !stage.is_written(write) {
        return Ok(false);
    }
    let lot = |machine| match machine {
        _ if followers.contains(&machine) => 'b',
        _ if machine == first => sequencers_lot,
        _ => '.',
    };
    stage.strike_and_mend_the_cuts(old, lot);
    stage.pass(5 * SECOND)?;
    stage.demand_recovery()?;
    stage.reads_back(write).map(|()| true)
}

#[test]
fn a_term_that_only_a_cut_off_leader_has_ended_keeps_its_stored_writes() {
    for lot in ['o', 'e'] {
        let played = (0..10).filter(|&seed| end_a_term_without_a_quorum(seed, lot).unwrap());
        assert!(played.count() > 0, "no write was acknowledged");
    }
}

/// The sequencer is cut off, and stores a write alone. The next term's first block has one that is acknowledged, and
/// chance decides which has the higher version. Only that term's sequencer hears of the anchor, and loses its disk.
/// The replicas go back to just after its grant. Gives whether it all came about.
fn end_a_term_above_its_tail(seed: u64, opens_late: bool) -> Checked<bool> {
    let (mut stage, first) = Stage::at_rest(seed)?;
    let replicas = Vec::from_iter(stage.world.replicas());
    let others = Vec::from_iter(stage.world.nodes().filter(|it| *it != first));
    sever(&mut stage.world, &[first], &others);
    stage.begin_a_large_write(first);
    stage.world.run_for(SECOND / 20)?;
    sever(&mut stage.world, &[first], &replicas);
    let writes = Vec::from_iter(others.iter().map(|&it| stage.begin_a_large_write(it)));
    let stamp = |world: &World| status(world).stamp;
    let before = stamp(&stage.world);
    run_until(&mut stage.world, |it| stamp(it).term != before.term)?;
    let old = stage.mark();
    let head = stamp(&stage.world).head;
    let is_stored = |world: &World| others.iter().any(|&it| world.has_unapplied_writes(it));
    run_until(&mut stage.world, is_stored)?;
    if stamp(&stage.world).head != head {
        return Ok(false);
    }
    let second = stage.world.processes[stage.world.sequencer().unwrap()].machine;
    let place = others.iter().position(|it| *it == second).unwrap();
    let third = others[1 - place];
    sever(&mut stage.world, &others, &replicas);
    stage.world.run_for(SECOND / 20)?;
    stage.world.network.cuts.clear();
    sever(
        &mut stage.world,
        &[first, third],
        &[&replicas[..], &[second]].concat(),
    );
    sever(&mut stage.world, &[first], &[third]);
    stage.world.run_for(SECOND)?;
    if !stage.is_written(writes[place]) {
        return Ok(false);
    }
    let lot = |machine| match machine {
        _ if replicas.contains(&machine) => 'b',
        _ if machine == second => 'e',
        _ => 'r',
    };
    stage.strike_and_mend_the_cuts(old, lot);
    stage.world.machines[third].disk.set_syncs_fail(opens_late);
    stage.pass(10 * SECOND)?;
    stage.world.machines[third].disk.set_syncs_fail(false);
    stage.demand_recovery()?;
    stage.reads_back(writes[place])?;
    let view = status(&stage.world).view;
    Ok(view.branches.0.iter().any(|it| it.unsure_term.is_some()))
}

#[test]
fn a_term_that_has_truly_ended_ousts_no_write_of_the_next() {
    for opens_late in [false, true] {
        let play = |&seed: &u64| end_a_term_above_its_tail(seed, opens_late).unwrap();
        assert!((0..8).filter(play).count() > 0, "no end was unsure");
    }
}

fn recovering(seed: u64) -> Checked<Stage> {
    let mut stage = cluster(3, seed)?;
    stage.are_writing = false;
    stage.pass(SECOND)?;
    let status = stage.status(stage.office.present)?.unwrap();
    stage.recover_late(Recover::default(), &status, Duration::ZERO);
    Ok(stage)
}

/// The leader is cut off so long before it would have ended a recovery, and the next one ends it. A write is
/// acknowledged. The other replicas go back to the cut, and the members to when they had only stored that write.
/// Gives whether the first leader had logged the end.
fn end_a_recovery_without_a_quorum(seed: u64, earlier: Duration) -> Checked<bool> {
    let mut undisturbed = recovering(seed)?.world;
    let has_ended = |world: &World| world.leader().is_some() && status(world).view.era > 0;
    run_until(&mut undisturbed, has_ended)?;
    let mut stage = recovering(seed)?;
    stage
        .world
        .run_for(undisturbed.now - earlier - stage.world.now)?;
    let leader = stage.world.processes[stage.world.leader().unwrap()].machine;
    let followers = Vec::from_iter(stage.world.replicas().filter(|it| *it != leader));
    sever(&mut stage.world, &[leader], &followers);
    let old = stage.mark();
    stage.world.run_for(SECOND / 20)?;
    stage.stop(leader);
    stage.pass(10 * SECOND)?;
    let true_branch = status(&stage.world).view.branches.since_epoch();
    let first = stage.world.processes[stage.world.sequencer().unwrap()].machine;
    stage
        .world
        .set_disk_delay(stage.world.replicas(), SECOND / 5);
    let write = stage.begin_a_large_write(first);
    let is_stored = |world: &World| world.nodes().all(|it| world.has_unapplied_writes(it));
    run_until(&mut stage.world, is_stored)?;
    let stored = stage.mark();
    stage
        .world
        .set_disk_delay(stage.world.replicas(), DISK_DELAY);
    stage.world.run_for(SECOND)?;
    assert!(stage.is_written(write));
    let lot = |machine| Lot {
        back_to: (machine != leader).then(|| {
            if followers.contains(&machine) {
                old
            } else {
                stored
            }
        }),
        ..Lot::default()
    };
    stage.strike(&Vec::from_iter((0..6).map(lot)));
    stage.world.network.cuts.clear();
    stage.pass(5 * SECOND)?;
    let view = status(&stage.world).view;
    let mut recoveries = view.branches.0.iter().filter(|it| it.is_recovery());
    let is_false = recoveries.any(|it| it.epoch != true_branch);
    stage.demand_recovery()?;
    stage.reads_back(write).map(|()| is_false)
}

#[test]
fn a_recovery_that_only_a_cut_off_leader_has_ended_loses_no_write() -> Checked {
    let mut played = 0;
    for (seed, steps) in (0..3).flat_map(|seed| [4, 16, 32, 64].map(|it| (seed, it))) {
        played += usize::from(end_a_recovery_without_a_quorum(seed, steps * 2 * INSTANT)?);
    }
    assert!(played > 0, "no end was logged in vain");
    Ok(())
}
