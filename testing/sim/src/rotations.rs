//! Rotations of the master secret, in the middle of every kind of fault and disaster.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    time::Duration,
};

use kedge_core::generations::NEWEST;
use kedge_registry::admin::Action;
use kedge_store::Tuning;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use strum::VariantArray;

use crate::{
    clients::Load,
    disasters::DISASTERS,
    faults::{Fault, Nemesis},
    oracle::require,
    progress::PATIENCE,
    violation::Checked,
    world::{Layout, World},
};

const STEP: Duration = Duration::from_millis(100);

/// The key that each generation has given, at any node.
#[derive(Default)]
struct Keys(BTreeMap<u32, Vec<u8>>);

impl Keys {
    /// Asks every node for the newest, and for every number that an order could have got.
    fn look(&mut self, world: &World) -> Checked {
        let numbers = (0..3).flat_map(|era| (0..6).map(move |it| 1000 * era + it));
        // A cold start makes them leap.
        let ordered = world
            .oracle
            .view()
            .and_then(|it| it.policy.generations.ordered);
        let leapt = self.0.keys().copied().chain(ordered.map(|it| it.number));
        for generation in BTreeSet::from_iter(numbers.chain(leapt).chain([NEWEST])) {
            for (number, key) in world
                .running_nodes()
                .filter_map(|pid| world.derive_at(pid, generation))
            {
                match self.0.entry(number) {
                    Entry::Vacant(place) => drop(place.insert(key)),
                    Entry::Occupied(first) => {
                        require!(
                            P1SameKey,
                            *first.get() == key,
                            "generation {number} gave two keys"
                        );
                    }
                }
            }
        }
        Ok(())
    }

    /// Until every node gives every key that any ever gave, and no rotation is under way.
    fn await_all(&mut self, world: &mut World) -> Checked {
        world.demand_progress(PATIENCE)?;
        for _ in 0..100 {
            self.look(world)?;
            let has_all = |pid| self.0.keys().all(|&it| world.derive_at(pid, it).is_some());
            let is_settled = (world.oracle.view())
                .is_some_and(|it| it.policy.generations.pending(it.era).is_none());
            if is_settled && world.in_service().all(has_all) {
                return Ok(());
            }
            world.run_for(STEP)?;
        }
        require!(
            NothingLost,
            false,
            "a node lacks one of {:?}, or a rotation does not end",
            self.0.keys()
        );
        Ok(())
    }
}

fn cluster(seed: u64) -> Checked<World> {
    let layout = Layout {
        replicas: 3,
        regions: 3,
        min_nodes: 3,
        tuning: Tuning::tiny(),
    };
    let mut world = World::new(layout, ChaCha8Rng::seed_from_u64(seed));
    world.start(5);
    world.set_load(Some(Load::Mixed(Duration::from_millis(80))));
    world.await_service(PATIENCE)?;
    Ok(world)
}

/// Returns how many generations gave keys.
fn play(seed: u64) -> Checked<usize> {
    let (mut world, mut keys) = (cluster(seed)?, Keys::default());
    let mut nemesis = Nemesis::new(&mut world);
    for _ in 0..2 {
        world.order(Action::Rotate);
        let faults = Vec::from_iter(Fault::VARIANTS.sample(&mut world.rng, 4).copied());
        nemesis.storm(&mut world, &faults, 2 * STEP, 15 * STEP)?;
        keys.look(&world)?;
    }
    keys.await_all(&mut world)?;

    world.order(Action::Rotate);
    world.await_orders()?;
    for _ in 0..world.rng.random_range(0..12) {
        world.run_for(STEP)?;
        keys.look(&world)?;
    }
    DISASTERS[seed as usize % DISASTERS.len()].strike(&mut world, &mut nemesis)?;
    keys.look(&world)?;
    keys.await_all(&mut world)?;
    let newest = keys.0.keys().next_back().copied();
    world.order(Action::Rotate);
    keys.await_all(&mut world)?;
    require!(
        Progress,
        keys.0.keys().next_back().copied() > newest,
        "no generation followed {newest:?}"
    );
    Ok(keys.0.len())
}

#[test]
fn no_fault_or_disaster_changes_or_loses_a_generation() {
    let seeds = std::env::var("KEDGE_SIM_SEEDS").map_or(20, |it| it.parse().unwrap());
    let played = (0..seeds).map(|seed| play(seed).unwrap_or_else(|it| panic!("seed {seed}: {it}")));
    assert!(played.sum::<usize>() as u64 > 3 * seeds);
}

#[test]
fn a_node_that_was_revoked_first_is_sent_no_seed() -> Checked {
    for seed in 0..4 {
        let (mut world, mut keys) = (cluster(seed)?, Keys::default());
        let pids = Vec::from_iter(world.in_service());
        let victim = world
            .sequencer()
            .filter(|_| seed % 2 == 0)
            .unwrap_or(pids[0]);
        let machine = world.processes[victim].machine;
        // It hears nothing of the registry, and its enclave asks every peer for all that they have.
        world.machines[machine].clock.set_rate(world.now, 0);
        world.network.cuts.push(crate::world::network::Cut {
            from: world.replicas().collect(),
            to: vec![machine],
            until: world.now + PATIENCE,
            holds: false,
        });
        world.revoke_node(machine);
        world.await_orders()?;
        world.order(Action::Rotate);
        for _ in 0..30 {
            pids.iter().for_each(|&holder| world.pry(victim, holder));
            world.run_for(STEP)?;
        }
        keys.await_all(&mut world)?;
        assert!(keys.0.contains_key(&1) && world.derive_at(victim, 1).is_none());
        let sent_to = &world.oracle.seeds_sent_to;
        assert!(sent_to.len() >= 2 && !sent_to.contains(&victim));
    }
    Ok(())
}
