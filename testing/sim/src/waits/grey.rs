//! Grey faults: servers that are slow and not dead, and ways that are longer and not cut.

use std::time::Duration;

use rand::seq::IndexedRandom;

use crate::{
    clients::{Kind, Load},
    cuts::settled,
    violation::Checked,
    world::{
        DISK_DELAY, MachineId, World,
        network::{Cut, one_way},
    },
};

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

#[derive(Debug, Clone, Copy)]
enum Ailment {
    None,
    /// It runs for a tenth of each period of so many milliseconds.
    Cpu(u32),
    /// Its disk takes up to so many.
    Disk(u32),
}

impl World {
    fn afflict(&mut self, machines: impl IntoIterator<Item = MachineId>, ailment: Ailment) {
        let (throttle, disk_delay) = match ailment {
            Ailment::None => (None, DISK_DELAY),
            Ailment::Cpu(ms) => (Some((ms * MS / 10, ms * MS)), DISK_DELAY),
            Ailment::Disk(ms) => (None, ms * MS),
        };
        for machine in machines {
            self.machines[machine].disk_delay = disk_delay;
            self.processes[self.machines[machine].running[0]]
                .cpu
                .throttle = throttle;
        }
    }

    /// The sequencer and the registry's leader.
    fn leaders(&self) -> [MachineId; 2] {
        [self.sequencer(), self.leader()]
            .map(|it| self.processes[it.expect("the cluster serves")].machine)
    }

    fn terms(&self) -> u64 {
        let gates = self.processes.iter().filter_map(|it| it.gate());
        let terms = gates.map(|it| {
            it.counters
                .terms_sequenced
                .load(std::sync::atomic::Ordering::Relaxed)
        });
        terms.sum()
    }

    /// How often the sequencer and the leader were replaced for being starved.
    fn moves(&self) -> [u64; 2] {
        let starved = |(reason, count)| if reason == "starved" { count } else { 0 };
        let replicas = || self.processes.iter().filter_map(|it| it.registry());
        [
            replicas()
                .flat_map(|it| it.ended_terms())
                .map(starved)
                .sum(),
            replicas().flat_map(|it| it.hand_overs()).map(starved).sum(),
        ]
    }

    fn sending_clients_elsewhere(&self) -> Vec<MachineId> {
        let nodes = self.running_nodes().map(|it| &self.processes[it]);
        let starved = nodes.filter(|it| it.gate().is_some_and(|gate| gate.is_starved()));
        starved.map(|it| it.machine).collect()
    }

    /// Each region's median write and slowest read.
    fn figures(&mut self) -> Checked<[[Duration; 3]; 2]> {
        let writes = self.time_requests(|it| {
            Kind::Write(it.put(format!("timed/{}", it.clients.operations.len()), 1024))
        })?;
        let reads = self.time_requests(|_| Kind::Get("timed/0".into()))?;
        Ok([
            writes.map(|it| it[it.len() / 2]),
            reads.map(|it| it[it.len() - 1]),
        ])
    }
}

fn loaded(nodes: usize, seed: u64) -> Checked<World> {
    let mut world = settled(nodes, seed)?;
    world.set_load(Some(Load::Puts(10 * MS)));
    world.run_for(SECOND)?;
    Ok(world)
}

fn is_quick_two_seconds_after_a_tenth_get(ailment: Ailment, seed: u64) -> Checked {
    let mut world = loaded(30, seed)?;
    let (quiet, leaders) = (world.figures()?, world.leaders());
    let others = Vec::from_iter(world.nodes().filter(|it| *it != leaders[0]));
    let mut slow = Vec::from_iter(
        others
            .sample(&mut world.rng, 2)
            .copied()
            .chain([leaders[0]]),
    );
    slow.sort_unstable();
    world.afflict(slow.iter().copied().chain([leaders[1]]), ailment);
    world.run_for(2 * SECOND)?;
    assert_eq!(world.sending_clients_elsewhere(), slow);
    let after = world.figures()?;
    println!("{ailment:?}: quiet {quiet:?}, after 2 s {after:?}");
    for region in 0..2 {
        assert!(after[0][region] < quiet[0][region].mul_f64(1.15));
        assert!(after[1][region] < quiet[1][region].mul_f64(1.3));
    }
    // Every quorum that is nearer to Europe than the west has the old leader in it.
    let floor = 2 * one_way(1, 2);
    assert!(after[0][2].max(after[1][2]) < floor.mul_f64(1.1));
    assert_eq!(world.moves(), [1, 1]);

    world.afflict(0..world.machines.len(), Ailment::None);
    let leaders = world.leaders();
    world.run_for(13 * SECOND)?;
    assert_eq!(
        (world.sending_clients_elsewhere(), world.leaders()),
        (vec![], leaders)
    );
    Ok(())
}

#[test]
fn a_tenth_with_starved_cpus_are_passed_over_in_two_seconds() -> Checked {
    is_quick_two_seconds_after_a_tenth_get(Ailment::Cpu(10), 0)
}

#[test]
fn a_tenth_that_a_quota_throttles_are_passed_over_in_two_seconds() -> Checked {
    is_quick_two_seconds_after_a_tenth_get(Ailment::Cpu(100), 1)
}

#[test]
fn a_tenth_with_slow_disks_are_passed_over_in_two_seconds() -> Checked {
    is_quick_two_seconds_after_a_tenth_get(Ailment::Disk(80), 2)
}

#[test]
fn a_starved_relay_is_passed_over() -> Checked {
    let mut world = loaded(30, 3)?;
    let sent =
        |world: &World, it: MachineId| world.processes[world.machines[it].running[0]].sent.bytes;
    let busiest = |world: &mut World| {
        let before = Vec::from_iter(world.sides(2).0.into_iter().map(|it| (it, sent(world, it))));
        world.run_for(SECOND)?;
        let most = before
            .into_iter()
            .max_by_key(|&(it, old)| sent(world, it) - old);
        Checked::Ok(most.expect("it has nodes").0)
    };
    let hub = busiest(&mut world)?;
    world.afflict([hub], Ailment::Cpu(50));
    world.run_for(2 * SECOND)?;
    assert_ne!(busiest(&mut world)?, hub);
    Ok(())
}

#[test]
fn a_starved_replica_is_passed_over_for_its_neighbour() -> Checked {
    for replica in [1, 4] {
        let mut world = loaded(15, 4)?;
        let [_, quiet] = world.figures()?;
        world.afflict([replica], Ailment::Cpu(20));
        world.run_for(2 * SECOND)?;
        let [_, reads] = world.figures()?;
        assert!(reads[1] < quiet[1] + 5 * MS, "{reads:?} after {quiet:?}");
    }
    Ok(())
}

#[test]
fn nothing_moves_while_all_servers_or_all_of_one_region_are_slow() -> Checked {
    for (seed, ailment) in (5..).zip([Ailment::Cpu(10), Ailment::Cpu(40), Ailment::Disk(80)]) {
        for regions in [0..1, 0..3] {
            let mut world = loaded(9, seed)?;
            let before = (world.leaders(), world.terms());
            let is_struck = |it: &MachineId| regions.contains(&world.machines[*it].region);
            let struck = Vec::from_iter((0..world.machines.len()).filter(is_struck));
            for ailment in [ailment, Ailment::None] {
                world.afflict(struck.clone(), ailment);
                world.run_for(4 * SECOND)?;
                assert_eq!(
                    world.sending_clients_elsewhere(),
                    [0; 0],
                    "{ailment:?} in {regions:?}"
                );
            }
            assert_eq!(
                (world.leaders(), world.terms()),
                before,
                "{ailment:?} in {regions:?}"
            );
        }
    }
    Ok(())
}

#[test]
fn work_that_starves_whoever_has_it_moves_ever_more_seldom() -> Checked {
    let mut world = settled(30, 8)?;
    let mut moves = Vec::new();
    for _minute in 0..3 {
        for _ in 0..600 {
            let leaders = [world.sequencer(), world.leader()].into_iter().flatten();
            let leaders = Vec::from_iter(leaders.map(|it| world.processes[it].machine));
            world.afflict(0..world.machines.len(), Ailment::None);
            world.afflict(leaders, Ailment::Cpu(10));
            world.run_for(100 * MS)?;
        }
        moves.push(world.moves());
    }
    println!("{moves:?}");
    assert!(moves[0].iter().all(|it| (1..=4).contains(it)));
    assert!(
        moves[2]
            .iter()
            .zip(moves[1])
            .all(|(all, old)| all - old <= 1)
    );
    Ok(())
}

/// The next term's first anchor takes two of the longest round trips, and busy machines add to that.
#[test]
fn on_busy_machines_too_the_loss_of_the_leaders_region_ends_one_term() -> Checked {
    let mut terms = Vec::new();
    for seed in 0..12 {
        let mut world = loaded(9 + 6 * (seed as usize % 2), seed)?;
        world.afflict(0..world.machines.len(), Ailment::Disk(30));
        let lead_in = SECOND + world.up_to(SECOND / 2);
        world.run_for(lead_in)?;
        let (home, before) = (world.home(), world.terms());
        let (inside, outside): (Vec<_>, Vec<_>) =
            (0..world.machines.len()).partition(|&it| world.machines[it].region == home);
        for (from, to) in [(inside.clone(), outside.clone()), (outside, inside)] {
            let (until, holds) = (Duration::MAX, false);
            world.network.cuts.push(Cut {
                from,
                to,
                until,
                holds,
            });
        }
        world.run_for(3 * SECOND)?;
        terms.push(world.terms() - before);
    }
    assert_eq!(terms, [1; 12]);
    Ok(())
}

#[test]
fn the_first_node_to_report_its_regions_load_is_not_taken_for_starved() -> Checked {
    for seed in 0..25 {
        let mut world = loaded(9, seed)?;
        let is_struck = |it: &MachineId| world.machines[*it].region == 0;
        let struck = Vec::from_iter((0..world.machines.len()).filter(is_struck));
        world.afflict(struck, Ailment::Cpu(40));
        world.run_for(3 * SECOND)?;
        assert_eq!(world.sending_clients_elsewhere(), [0; 0], "seed {seed}");
    }
    Ok(())
}
