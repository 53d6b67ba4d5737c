//! Progress while faults last: only a set of servers that the manual calls enough is mended, and it must serve.

mod demand;
mod harm;
#[cfg(test)]
mod probes;
mod roll;
#[cfg(test)]
mod scenes;

use std::{hash::Hasher, time::Duration};

use harm::{HUNG, Harm, Harms};
use kedge_core::format::Format;
use kedge_registry::admin::Action;
use kedge_store::Tuning;
use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, IteratorRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;
use strum::VariantArray;

use crate::{
    clients::Load,
    progress::PATIENCE,
    scenario::{Report, violation_in},
    violation::Checked,
    world::{Layout, MachineId, World},
};

const SECOND: Duration = Duration::from_secs(1);
const LOAD: Load = Load::Mixed(Duration::from_millis(200));

#[derive(Debug, Clone, Copy, VariantArray)]
enum Plot {
    /// All but a majority of the members and of the replicas are harmed, and so are joiners.
    Minority,
    /// All but just over half of the floor fall silent, where such members are dropped.
    Most,
    Replacement,
    Restart,
}

pub fn run(seed: u64) -> Report {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let layout = Layout {
        replicas: [1, 3, 3, 3, 5][rng.random_range(0..5)],
        regions: [1, 2, 3, 3, 3][rng.random_range(0..5)],
        min_nodes: 3,
        tuning: Tuning::tiny(),
    };
    let format = match seed % 5 {
        0 => Format::OLDEST,
        _ => Format::NEWEST,
    };
    let mut world = World::at_format(layout, format, rng);
    let mut harms = Harms::default();
    let violation = violation_in(|| play(&mut world, &mut harms));
    Report {
        seed,
        violation,
        fingerprint: world.fingerprint.finish(),
        simulated: world.now,
        counts: harms.counts,
    }
}

fn play(world: &mut World, harms: &mut Harms) -> Checked {
    let (is_lopsided, regions) = (world.one_in(3), world.layout.regions);
    let large = world.rng.random_range(0..regions);
    for turn in 0..world.rng.random_range(3..=7) {
        match is_lopsided {
            true => world.add_node_in(if turn < regions { turn } else { large }),
            false => add_node_anywhere(world),
        };
    }
    harms.first_joiner = world.machines.len();
    world.start(0);
    world.await_service(PATIENCE)?;
    if world.allowed_format == Format::NEWEST && world.one_in(4) {
        name_witnesses(world)?;
    }
    // Sometimes more than a new node would replay. None has a lifetime, so none changes once the load stops.
    world.set_load(Some(Load::Puts(Duration::from_millis(30))));
    pass_up_to(world, 4 * SECOND)?;
    world.set_load(None);
    world.demand_progress(PATIENCE)?;

    let plot = Plot::VARIANTS[[0, 0, 0, 0, 1, 1, 2, 2, 3][world.rng.random_range(0..9)]];
    harms.count(format!("plot {plot:?}"));
    match plot {
        Plot::Minority => harm_a_minority(world, harms),
        Plot::Most => silence_most(world, harms),
        Plot::Replacement => roll::replace(world, harms, LOAD),
        Plot::Restart => roll::restart(world, harms, LOAD),
    }?;
    demand::lasting_service(world, harms)?;
    (world.oracle.answers).p2_answers_have_an_order(&world.clients)
}

fn harm_a_minority(world: &mut World, harms: &mut Harms) -> Checked {
    if world.one_in(3) {
        drop_silent_above(world, 3)?;
    }
    let load = (!world.one_in(4)).then_some(LOAD);
    world.set_load(load);
    world.piece_delay = world.up_to(SECOND / 2);
    // A witness has no timers, so only its disk can be slow.
    if let Some(witness) = world.witnesses.iter_mut().choose(&mut world.rng) {
        witness.disk_delay = HUNG;
        harms.count("a witness's disk hangs".to_owned());
    }
    let (kept, mut others) = split(world, world.nodes().len() / 2 + 1);
    let spare = (world.rng).random_range(0..=(world.layout.replicas - 1) / 2);
    others.extend(world.replicas().sample(&mut world.rng, spare));
    for _ in 0..world.rng.random_range(0..=3) {
        others.push(add_node_anywhere(world));
    }
    others.shuffle(&mut world.rng);

    let gap = [Duration::ZERO, SECOND / 2, 3 * SECOND][world.rng.random_range(0..3)];
    for machine in others {
        if world.machines[machine].running.is_empty() {
            begin_to_join(world, machine)?;
        }
        let kinds = match world.replicas().contains(&machine) {
            true => Harm::OF_REPLICAS,
            false => Harm::VARIANTS,
        };
        harms.strike_with_any(world, machine, kinds);
        if world.one_in(3) {
            let machine = *kept.choose(&mut world.rng).expect("some are kept");
            harms.strike_with_any(world, machine, Harm::PASSING);
        }
        pass_up_to(world, gap)?;
    }
    pass_up_to(world, 4 * gap)?;
    kept.into_iter().for_each(|it| harms.mend(world, it));
    Ok(())
}

fn silence_most(world: &mut World, harms: &mut Harms) -> Checked {
    let floor = world.rng.random_range(3..=world.nodes().len());
    drop_silent_above(world, floor)?;
    harms.floor = Some(floor);
    let (_, mut others) = split(world, floor / 2 + 1);
    for _ in 0..world.rng.random_range(0..3) {
        let joiner = add_node_anywhere(world);
        world.boot(joiner);
        harms.strike_with_any(world, joiner, Harm::NEVER_JOINING);
    }
    // No load runs meanwhile: the manual lets survivors wait for a write that only the others have.
    let early = world.rng.random_range(0..=others.len());
    for wave in [others.split_off(early), others] {
        pass_up_to(world, 7 * SECOND)?;
        for machine in wave {
            harms.strike_with_any(world, machine, Harm::SILENT);
        }
    }
    world.set_load(Some(LOAD));
    Ok(())
}

/// This many of the key nodes, in two regions if there are three, and the rest.
fn split(world: &mut World, count: usize) -> (Vec<MachineId>, Vec<MachineId>) {
    let mut all = Vec::from_iter(world.nodes());
    loop {
        all.shuffle(&mut world.rng);
        if demand::spans_enough(world, &all[..count], &all) {
            let rest = all.split_off(count);
            tracing::info!("machines {all:?} will be enough");
            return (all, rest);
        }
    }
}

fn add_node_anywhere(world: &mut World) -> MachineId {
    let region = world.rng.random_range(0..world.layout.regions);
    world.add_node_in(region)
}

fn begin_to_join(world: &mut World, machine: MachineId) -> Checked {
    world.boot(machine);
    match world.one_in(3) {
        true => Ok(()),
        false => pass_up_to(world, 2 * SECOND),
    }
}

fn name_witnesses(world: &mut World) -> Checked {
    let hosts = [0, 1, 2].map(|region| world.add_witness(region));
    let names = hosts.map(|it| world.witnesses[it].name.clone());
    world.order(Action::SetWitnesses(names.into()));
    world.await_orders()
}

fn drop_silent_above(world: &mut World, floor: usize) -> Checked {
    world.order(Action::DropSilentAbove(floor as u16));
    world.await_orders()
}

fn pass_up_to(world: &mut World, longest: Duration) -> Checked {
    let span = world.up_to(longest);
    world.run_for(span)
}
