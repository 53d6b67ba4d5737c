//! Cuts between key nodes that all still reach the registry.

use std::time::Duration;

use kedge_store::Tuning;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::{
    clients::Load,
    oracle::{Checked, require},
    progress::PATIENCE,
    world::{Layout, MachineId, World, network::Cut},
};

const SECOND: Duration = Duration::from_secs(1);
const STEP: Duration = Duration::from_millis(10);
/// Eight seconds from the last ack, which a one-way cut lets arrive a round trip late.
const SILENCE: Duration = Duration::from_millis(8150);

/// With the sequencer next to the registry's leader.
fn settled(nodes: usize, seed: u64) -> Checked<World> {
    let layout = Layout {
        replicas: 5,
        regions: 3,
        min_nodes: 3,
        tuning: Tuning::default(),
    };
    let mut world = World::new(layout, ChaCha8Rng::seed_from_u64(seed));
    world.start(nodes);
    world.await_service(PATIENCE)?;
    world.run_for(12 * SECOND)?;
    Ok(world)
}

impl World {
    fn home(&self) -> usize {
        let sequencer = self.sequencer().expect("the cluster serves");
        self.machines[self.processes[sequencer].machine].region
    }

    /// The key nodes of a region, and the others.
    fn sides(&self, region: usize) -> (Vec<MachineId>, Vec<MachineId>) {
        self.nodes()
            .partition(|&it| self.machines[it].region == region)
    }

    fn cut(&mut self, from: &[MachineId], to: &[MachineId]) {
        self.network.cuts.push(Cut {
            from: from.into(),
            to: to.into(),
            until: Duration::MAX,
            holds: false,
        });
    }

    fn derives(&self, machine: MachineId) -> bool {
        let process = &self.processes[self.machines[machine].running[0]];
        let (gate, caller) = (
            process.gate().expect("it runs"),
            &self.clients.all[0].caller,
        );
        gate.leased(caller, 0, 1, 0).is_ok()
    }
}

#[test]
fn a_minority_that_still_hears_the_registry_refuses_after_eight_seconds() -> Checked {
    for (case, nodes) in [9, 15, 9, 15, 9, 15, 9, 15].into_iter().enumerate() {
        let mut world = settled(nodes, case as u64)?;
        // Without writes, it misses no data that could stop it for another reason.
        world.set_load((case % 2 == 0).then_some(Load::Mixed(Duration::from_millis(20))));
        let (minority, majority) = world.sides((world.home() + case / 2 % 2) % 3);
        if !(4..6).contains(&case) {
            world.cut(&minority, &majority);
        }
        if case < 6 {
            world.cut(&majority, &minority);
        }
        world.run_for(SILENCE)?;
        for step in 0..2500 {
            world.run_for(STEP)?;
            require!(
                P4Refuse,
                !minority.iter().any(|&it| world.derives(it)),
                "in case {case}, the minority derives after {:?}",
                SILENCE + step * STEP
            );
        }
        world.network.cuts.clear();
        world.demand_progress(PATIENCE)?;
    }
    Ok(())
}
