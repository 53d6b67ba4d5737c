//! The registry starts from a log whose last entry ends a term, and may never have been committed.

use std::time::Duration;

use super::{LARGE, cluster, sever};
use crate::{
    clients::{Kind, PROBE_CLIENT, Served},
    oracle::forks::name_of,
    rollbacks::stage::{SECOND, Stage},
    violation::Checked,
    world::{Event, Input, MachineId, World},
};

const INSTANT: Duration = Duration::from_micros(20);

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

    /// The sequencer has moved to where it stays.
    fn at_rest(seed: u64) -> Checked<(Self, MachineId)> {
        let mut stage = cluster(3, seed)?;
        stage.are_writing = false;
        stage.pass(12 * SECOND)?;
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
    while !world.has_unapplied_writes(first) {
        world.run_for(INSTANT)?;
    }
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

/// The sequencer is cut off, and stores three writes alone. The next term's first block has one that is acknowledged,
/// but only its sequencer hears of that, and loses its disk. The replicas go back to just after that term's grant.
/// Gives whether it all came about.
fn end_a_term_above_a_longer_tail(seed: u64, opens_late: bool) -> Checked<bool> {
    let (mut stage, first) = Stage::at_rest(seed)?;
    let replicas = Vec::from_iter(stage.world.replicas());
    let others = Vec::from_iter(stage.world.nodes().filter(|it| *it != first));
    sever(&mut stage.world, &[first], &others);
    (0..3).for_each(|_| _ = stage.begin_a_large_write(first));
    stage.world.run_for(SECOND / 20)?;
    sever(&mut stage.world, &[first], &replicas);
    let writes = Vec::from_iter(others.iter().map(|&it| stage.begin_a_large_write(it)));
    let stamp = |world: &World| {
        let leader = world.processes[world.leader().unwrap()].registry();
        leader.unwrap().status().stamp
    };
    let before = stamp(&stage.world);
    while stamp(&stage.world).term == before.term {
        stage.world.run_for(INSTANT)?;
    }
    let old = stage.mark();
    let head = stamp(&stage.world).head;
    while !others
        .iter()
        .any(|&it| stage.world.has_unapplied_writes(it))
    {
        stage.world.run_for(INSTANT)?;
    }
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
    let leader = stage.world.processes[stage.world.leader().unwrap()].registry();
    let view = leader.unwrap().status().view;
    Ok(view.branches.0.iter().any(|it| it.unsure_term.is_some()))
}

#[test]
fn a_term_that_has_truly_ended_ousts_no_write_of_the_next() {
    for opens_late in [false, true] {
        let play = |&seed: &u64| end_a_term_above_a_longer_tail(seed, opens_late).unwrap();
        assert!((0..6).filter(play).count() > 0, "no end was unsure");
    }
}
