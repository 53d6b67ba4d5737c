//! Losses in sequence: some replicas are lost for long enough to go off duty, and then the rest have trouble.

use std::time::Duration;

use rand::{RngExt, seq::IteratorRandom};

use crate::{
    violation::Checked,
    world::{Ending, MachineId, World, network::Cut},
};

const SECOND: Duration = Duration::from_secs(1);

/// Only a minority of the replicas goes back. Whatever it has stopped must be started afterwards.
pub(crate) fn strike(world: &mut World) -> Checked {
    let minority = world.layout.replicas / 2;
    let count = world.rng.random_range(1..=2 * minority).min(minority);
    let lost = world.replicas().sample(&mut world.rng, count);
    let left = Vec::from_iter(world.replicas().filter(|it| !lost.contains(it)));
    let hostile = left.iter().copied().sample(&mut world.rng, minority);
    let honest = Vec::from_iter(left.iter().copied().filter(|it| !hostile.contains(it)));
    tracing::info!("replicas {lost:?} are lost, and then {hostile:?} are hostile");
    lose(world, &lost)?;
    let old = Vec::from_iter(hostile.iter().map(|&it| (*world.machines[it].disk).clone()));

    if world.one_in(2) {
        let ending = [Ending::Kill, Ending::PowerLoss][world.rng.random_range(0..2)];
        (with_some_nodes(world, &hostile).into_iter()).for_each(|it| world.end_all(it, ending));
        run_up_to(world, 10 * SECOND)?;
    } else {
        // The hostile try to go on with those that return, and later to forget that.
        lost.iter().for_each(|&it| _ = world.boot(it));
        if world.one_in(2) {
            run_up_to(world, SECOND)?;
        }
        isolate(world, &honest, 3 * SECOND);
        world.run_for(3 * SECOND)?;
        isolate(world, &lost, 4 * SECOND);
        hostile
            .iter()
            .for_each(|&it| world.end_all(it, Ending::Kill));
    }
    for (&machine, disk) in hostile.iter().zip(&old) {
        if !world.one_in(4) {
            world.machines[machine].disk.restore(disk);
        }
        world.boot(machine);
    }
    if world.one_in(4) {
        world.cut_power(honest.iter().copied());
        honest.iter().for_each(|&it| _ = world.boot(it));
    }
    for machine in world.nodes() {
        let host = &world.machines[machine];
        if host.running.is_empty() && !host.retired && !world.one_in(3) {
            world.boot(machine);
        }
    }
    world.run_for(4 * SECOND)
}

/// A power cut leaves the links open, so the wait is longer.
fn lose(world: &mut World, replicas: &[MachineId]) -> Checked {
    let (ending, span) = match world.one_in(4) {
        true => (Ending::PowerLoss, 10 * SECOND),
        false => (Ending::Kill, 2 * SECOND),
    };
    (with_some_nodes(world, replicas).into_iter()).for_each(|it| world.end_all(it, ending));
    world.run_for(span)?;
    run_up_to(world, 2 * SECOND)
}

/// Half of the time, the key nodes of the first one's region go with them.
fn with_some_nodes(world: &mut World, replicas: &[MachineId]) -> Vec<MachineId> {
    let region = world.one_in(2).then(|| world.machines[replicas[0]].region);
    let nodes = (world.nodes()).filter(|&it| Some(world.machines[it].region) == region);
    nodes.chain(replicas.iter().copied()).collect()
}

fn run_up_to(world: &mut World, longest: Duration) -> Checked {
    let span = world.up_to(longest);
    world.run_for(span)
}

fn isolate(world: &mut World, side: &[MachineId], span: Duration) {
    let rest = Vec::from_iter((0..world.machines.len()).filter(|it| !side.contains(it)));
    let (until, holds) = (world.now + span, false);
    let ways = [(side.to_vec(), rest.clone()), (rest, side.to_vec())];
    (world.network.cuts).extend(ways.map(|(from, to)| Cut {
        from,
        to,
        until,
        holds,
    }));
}

#[cfg(test)]
mod tests {
    use kedge_core::{format::Format, write::Outcome};
    use kedge_store::Tuning;
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::{
        clients::{Kind, Load, PROBE_CLIENT, Served},
        progress::PATIENCE,
        world::Layout,
    };

    const STEP: Duration = Duration::from_millis(50);

    fn region(world: &World, region: usize) -> Vec<MachineId> {
        Vec::from_iter((0..world.machines.len()).filter(|&it| world.machines[it].region == region))
    }

    /// Two regions lose power, 14 s apart, and then one returns. Gives the time from then until every running node
    /// has taken a write, if that is under 10 s.
    fn outage(
        replicas: usize,
        format: Format,
        [first, second, back]: [usize; 3],
    ) -> Checked<Option<Duration>> {
        let layout = Layout {
            replicas,
            regions: 3,
            min_nodes: 3,
            tuning: Tuning::default(),
        };
        let rng = ChaCha8Rng::seed_from_u64((3 * first + second) as u64);
        let mut world = World::at_format(layout, format, rng);
        world.start(9);
        world.await_service(PATIENCE)?;
        world.set_load(Some(Load::Mixed(SECOND / 5)));
        world.run_for(3 * SECOND)?;
        for lost in [first, second] {
            world.cut_power(region(&world, lost));
            world.run_for(14 * SECOND)?;
        }
        (region(&world, back).into_iter()).for_each(|it| _ = world.boot(it));
        let (began, mut puts) = (world.now, Vec::new());
        let mut waiting = Vec::from_iter(world.in_service());
        while !waiting.is_empty() && world.now < began + 10 * SECOND {
            for &pid in &waiting {
                let put = Kind::Write(world.put("probe".to_owned(), 0));
                puts.push((pid, world.begin(PROBE_CLIENT, put, Some(pid))));
            }
            world.run_for(STEP)?;
            for &(pid, put) in &puts {
                if let Some(Served::Written(Outcome::Done { .. })) =
                    world.clients.operations[put].answer
                {
                    waiting.retain(|&it| it != pid);
                }
            }
        }
        let took = waiting.is_empty().then_some(world.now - began);
        println!("TOOK {replicas} {first} {second} {took:?}");
        world.demand_progress(PATIENCE)?;
        assert_eq!(world.admin.excuses, 0);
        Ok(took)
    }

    fn pairs() -> impl Iterator<Item = (usize, usize)> {
        (0..3).flat_map(|first| [1, 2].map(|step| (first, (first + step) % 3)))
    }

    #[test]
    fn any_region_can_restart_while_any_other_is_down() -> Checked {
        for replicas in [3, 5] {
            for (first, second) in pairs() {
                let took = outage(replicas, Format::NEWEST, [first, second, second])?;
                assert!(took.is_some_and(|it| it < 3 * SECOND), "{took:?}");
            }
        }
        Ok(())
    }

    /// The third region has one replica of five.
    #[test]
    fn the_region_that_failed_last_must_return_from_format_7_and_the_first_before() -> Checked {
        let serves = |format, back| outage(5, format, [0, 2, back]).map(|it| it.is_some());
        assert!(!serves(Format::NEWEST, 0)?);
        assert!(serves(Format::OLDEST, 0)?);
        Ok(())
    }
}
