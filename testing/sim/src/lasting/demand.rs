//! Unharmed nodes must write, read and derive, as long as the unharmed members are enough.

use std::{collections::BTreeSet, time::Duration};

use kedge_core::{view::SlotState, write::Outcome};

use super::harm::{Harm, Harms, STEP};
use crate::{
    clients::{Kind, PROBE_CLIENT, Served},
    oracle::require,
    progress::PATIENCE,
    violation::Checked,
    world::{MachineId, World},
};

/// Longer than any proof of a majority lasts.
const STEADY: Duration = Duration::from_secs(10);
const TIME_OUT: Duration = Duration::from_secs(5);
const ROUND: Duration = Duration::from_secs(1);

pub(super) fn lasting_service(world: &mut World, harms: &mut Harms) -> Checked {
    service(world, harms, PATIENCE, STEADY)?;
    no_trail_has_stalled(world, harms)
}

/// Not even for a moment, since no minority can hold up a node's anchor. A lone replica that restarts is none.
fn no_trail_has_stalled(world: &World, harms: &Harms) -> Checked {
    let had_quorum = world.layout.replicas > 1 || world.machines[0].boots == 1;
    let sound = world.nodes().filter(|it| !harms.ever_struck.contains(it));
    for machine in sound.filter(|_| had_quorum) {
        let (at, struck) = (world.machines[machine].trail_stalled_at, &harms.struck);
        require!(
            Progress,
            at.is_none(),
            "reads at machine {machine} waited for the audit trail's anchor at {at:?}, beside {struck:?}"
        );
    }
    Ok(())
}

/// Within `limit`, a time of this `length` must begin in which no request fails.
pub(super) fn service(
    world: &mut World,
    harms: &mut Harms,
    limit: Duration,
    length: Duration,
) -> Checked {
    let (mut deadline, mut since) = (world.now + limit, world.now);
    loop {
        while let Some(machine) = needed(world, harms) {
            harms.count("mended since the members had changed".to_owned());
            harms.mend(world, machine);
            (deadline, since) = (world.now + limit, world.now);
        }
        match round(world, harms)? {
            None if world.now >= since + length => return Ok(()),
            None => {}
            Some(failure) => {
                tracing::info!("{failure}");
                since = world.now;
                let struck = &harms.struck;
                require!(Progress, since < deadline, "{failure}, beside {struck:?}");
            }
        }
    }
}

/// Whether `some` are in two regions, if `all` are in three.
pub(super) fn spans_enough(world: &World, some: &[MachineId], all: &[MachineId]) -> bool {
    let regions = |of: &[MachineId]| {
        BTreeSet::from_iter(of.iter().map(|it| world.machines[*it].region)).len()
    };
    regions(all) < 3 || regions(some) > 1
}

fn members(world: &World) -> Vec<MachineId> {
    let view = world.oracle.view().expect("the cluster has served");
    let is_member = |machine: &MachineId| {
        let seat = view.seat_of_node(&world.machines[*machine].node);
        seat.is_some_and(|it| view.slots[&it].state == SlotState::Member)
    };
    world.nodes().filter(is_member).collect()
}

fn unharmed(world: &World, harms: &Harms) -> Vec<MachineId> {
    let is_sound = |it: &MachineId| !harms.struck.contains_key(it) && !world.machines[*it].retired;
    world.nodes().filter(is_sound).collect()
}

/// The unharmed members can be too few if a harmed joiner has become one, or a mended one was dropped while it was silent.
fn needed(world: &World, harms: &Harms) -> Option<MachineId> {
    let (all, mut sound) = (members(world), unharmed(world, harms));
    sound.retain(|it| all.contains(it));
    let are_enough =
        2 * sound.len() > harms.floor.unwrap_or(all.len()) && spans_enough(world, &sound, &all);
    let was_one_dropped = harms.were_silent.iter().any(|it| !all.contains(it));
    let mut harmed = all.into_iter().filter(|it| harms.struck.contains_key(it));
    harmed.rfind(|it| !are_enough && (was_one_dropped || *it >= harms.first_joiner))
}

/// The unharmed members. Other unharmed nodes too, unless harmed ones may fill the join window.
fn due_to_serve(world: &World, harms: &Harms) -> Vec<MachineId> {
    let (members, mut due) = (members(world), unharmed(world, harms));
    let competes = |it: MachineId| {
        let harm = harms.struck.get(&it);
        !members.contains(&it) && harm.is_some_and(|it| !Harm::SILENT.contains(it))
    };
    if world.nodes().any(competes) {
        due.retain(|it| members.contains(it));
    }
    due
}

/// One request of each kind at each of those. Returns the first that fails there.
fn round(world: &mut World, harms: &Harms) -> Checked<Option<String>> {
    let (start, mut asked) = (world.now, Vec::new());
    for machine in due_to_serve(world, harms) {
        let pid = world.machines[machine].running[0];
        let put = Kind::Write(world.put("probe".to_owned(), 0));
        let (get, derive) = (Kind::Get("probe".into()), Kind::Derive("probe".into()));
        for (verb, kind) in [("write", put), ("read", get), ("derive", derive)] {
            asked.push((pid, verb, world.begin(PROBE_CLIENT, kind, Some(pid))));
        }
    }
    require!(Progress, !asked.is_empty(), "no unharmed member is left");
    while world.now < start + ROUND || !asked.is_empty() && world.now + STEP <= start + TIME_OUT {
        harms.step(world)?;
        asked.retain(|(_, _, number)| {
            let operation = &world.clients.operations[*number];
            let is_done = matches!(
                operation.answer,
                Some(Served::Key(_) | Served::Value(_) | Served::Written(Outcome::Done { .. }))
            );
            // A second attempt goes to any node.
            !(is_done && operation.attempts == 1)
        });
    }
    Ok(asked.first().map(|(pid, verb, _)| {
        let process = &world.processes[*pid];
        format!("{} does not {verb} ({:?})", process.name, process.refusal())
    }))
}
