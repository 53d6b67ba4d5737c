//! A majority is connected, but can't store the last blocks that the registry carries.

use std::time::Duration;

use kedge_core::{format::Format, status::Refusal, write::Outcome};
use kedge_store::Tuning;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::{Fate, SECOND, STEP};
use crate::{
    clients::{Kind, Load, PROBE_CLIENT, Served},
    disasters::{copy_disks, restart_from},
    progress::PATIENCE,
    violation::Checked,
    world::{Layout, MachineId, World},
};

/// One node in each of three regions, and `more` in region 0.
fn settled(format: Format, more: usize, seed: u64) -> Checked<World> {
    let layout = Layout {
        replicas: 3,
        regions: 3,
        min_nodes: 3,
        tuning: Tuning::default(),
    };
    let mut world = World::at_format(layout, format, ChaCha8Rng::seed_from_u64(seed));
    world.start(3);
    world.await_service(PATIENCE)?;
    for _ in 0..more {
        let joiner = world.add_node_in(0);
        world.boot(joiner);
    }
    world.run_for(12 * SECOND)?;
    assert_eq!(world.member_count(), 3 + more);
    Ok(world)
}

impl World {
    fn write_on_after_a_fault(&mut self) -> Checked {
        self.set_load(Some(Load::Puts(Duration::from_millis(20))));
        self.run_for(5 * SECOND)?;
        self.set_load(None);
        let done = self.clients.operations.iter().map(|it| match it.answer {
            Some(Served::Written(Outcome::Done { version })) => version,
            _ => 0,
        });
        let last = self.oracle.history.last_write();
        assert!(Some(last) > done.max(), "no write was carried");
        Ok(())
    }

    fn lists(&mut self, machine: MachineId) -> Checked<bool> {
        let pid = self.machines[machine].running[0];
        let number = self.begin(PROBE_CLIENT, Kind::List(""), Some(pid));
        self.run_for(SECOND)?;
        let answer = &self.clients.operations[number].answer;
        Ok(matches!(answer, Some(Served::Page(_))))
    }
}

#[test]
fn lists_go_on_when_the_majority_that_is_left_is_in_one_region() -> Checked {
    for (seed, format) in (0..6).zip([Format::V6, Format::V7].into_iter().cycle()) {
        let mut world = settled(format, 2, seed)?;
        let (near, far) = world.sides(0);
        world.befall(Fate::Killed, &far);
        world.write_on_after_a_fault()?;
        for &machine in &near {
            assert!(world.lists(machine)?, "seed {seed}");
        }
        world.befall(Fate::Killed, &near[..1]);
        world.revive(&near[..1]);
        world.run_for(5 * SECOND)?;
        assert!(world.lists(near[0])?, "seed {seed}, after a restart");
        world.revive(&far);
        world.demand_progress(PATIENCE)?;
    }
    Ok(())
}

#[test]
fn a_write_that_was_read_beside_full_disks_is_missed_when_the_replicas_go_back() -> Checked {
    for seed in 0..4 {
        let mut world = settled(Format::V7, 0, seed)?;
        let old = copy_disks(&world, world.replicas());
        let (sound, full) = world.sides(world.home());
        (full.iter()).for_each(|&it| world.machines[it].disk.fill());
        world.write_on_after_a_fault()?;
        assert!(world.lists(sound[0])?, "seed {seed}");

        world.befall(Fate::Killed, &sound);
        (old.iter()).for_each(|(machine, disk)| restart_from(&mut world, *machine, disk));
        (full.iter()).for_each(|&it| world.machines[it].disk.set_full(false));
        world.set_load(Some(Load::Mixed(STEP)));
        world.run_for(20 * SECOND)?;
        for machine in full {
            let refusal = world.processes[world.machines[machine].running[0]].refusal();
            let objects = matches!(refusal, Some(Refusal::RegistryRolledBack | Refusal::Fenced));
            assert!(objects, "seed {seed}: {refusal:?}");
        }
    }
    Ok(())
}
