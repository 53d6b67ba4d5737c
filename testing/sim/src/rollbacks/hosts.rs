//! A disaster: what the hosts do to each machine.

use kedge_store::Disk;
use kedge_testkit::MemDisk;
use rand::{RngExt, seq::IteratorRandom};

use super::stage::{FOUNDERS, SECOND, Stage};
use crate::{faults::corrupt, world::MachineId};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Lot {
    /// The snapshot that its disk goes back to.
    pub back_to: Option<usize>,
    pub is_emptied: bool,
    pub is_damaged: bool,
    pub restarts: bool,
    pub stays_off: bool,
}

impl Stage {
    /// One for each machine.
    pub fn draw_lots(&mut self) -> Vec<Lot> {
        let moment = self.any_snapshot();
        let layers = [self.world.replicas(), self.world.nodes()];
        // In twelfths of each layer. Even odds for each machine would seldom move a whole one.
        let shares = [[0, 4, 8, 12, 12, 12], [0, 0, 4, 6, 8, 12]];
        let mut lots = Vec::new();
        for (layer, shares) in layers.into_iter().zip(shares) {
            let rng = &mut self.world.rng;
            let back = shares[rng.random_range(0..6)];
            let emptied = [0, 0, 0, 0, 3, 9][rng.random_range(0..6)];
            let damaged = [0, 0, 0, 0, 3, 8][rng.random_range(0..6)];
            let restarted = [0, 4, 12][rng.random_range(0..3)];
            let off =
                [0, 0, 2, 4][rng.random_range(0..4)] + if layer.start > 0 { back / 3 } else { 0 };
            let is_one_moment = rng.random_ratio(3, 4);
            for _ in layer {
                let moment = if is_one_moment {
                    moment
                } else {
                    self.any_snapshot()
                };
                let mut chance = |share| self.world.rng.random_ratio(share, 12);
                let back_to = chance(back).then_some(moment);
                lots.push(Lot {
                    back_to,
                    is_emptied: chance(emptied),
                    is_damaged: chance(damaged),
                    restarts: chance(restarted),
                    // Mostly those that know better.
                    stays_off: chance(off) && (back_to.is_none() || chance(4)),
                });
            }
        }
        lots
    }

    /// Most key nodes are off, so the admins can go on only with a founding.
    pub fn lose_a_site(&mut self, lots: &mut [Lot]) {
        let nodes = self.world.nodes();
        let count = self
            .world
            .rng
            .random_range(nodes.len().div_ceil(2)..nodes.len());
        for machine in nodes.sample(&mut self.world.rng, count) {
            lots[machine] = Lot {
                stays_off: true,
                ..Lot::default()
            };
        }
    }

    /// Some of the machines that are off return by themselves, at any time.
    pub fn plan_returns(&mut self) {
        for machine in self.world.nodes() {
            if self.world.machines[machine].running.is_empty() && self.world.one_in(3) {
                let at = self.world.now + self.world.up_to(60 * SECOND);
                self.returns.push((at, machine));
            }
        }
    }

    pub fn strike(&mut self, lots: &[Lot]) {
        self.returns.clear();
        for (machine, lot) in lots.iter().enumerate() {
            self.befall(machine, *lot);
        }
        self.keep_one_sound_disk();
        self.world.look_at_disks();
        let replicas = &lots[self.world.replicas()];
        if let Some(moment) = replicas[0].back_to
            && (replicas.iter())
                .all(|it| it.back_to == Some(moment) && !it.is_emptied && !it.is_damaged)
        {
            (self.world.forks()).registry_is_as_in(&self.snapshots[moment].past);
        }
        if self.world.running_replicas().is_empty() {
            self.world.forks().recoveries_lapse();
        }
        for (machine, lot) in lots.iter().enumerate() {
            if !lot.stays_off {
                self.start(machine);
            }
        }
        self.office.begin_incident(&mut self.world.rng);
        self.world.forks().count("disasters");
    }

    /// Often a recent one.
    pub fn any_snapshot(&mut self) -> usize {
        let (count, rng) = (self.snapshots.len(), &mut self.world.rng);
        let reach = [2, 5, count][rng.random_range(0..3)];
        count - 1 - rng.random_range(0..reach.min(count))
    }

    pub fn befall(&mut self, machine: MachineId, lot: Lot) {
        if lot == Lot::default() {
            return;
        }
        let snapshot = lot.back_to.map(|it| self.snapshots[it].at);
        tracing::info!("machine {machine}: {lot:?} {snapshot:.3?}");
        self.stop(machine);
        if lot.back_to.is_none() && !lot.is_emptied && !lot.is_damaged {
            return;
        }
        let (world, snapshot) = (&mut self.world, lot.back_to.map(|it| &self.snapshots[it]));
        let disk = world.machines[machine].disk.clone();
        // A machine that is younger than the snapshot had an empty disk then.
        let old = snapshot.map(|it| it.disks.get(machine));
        let is_emptied = lot.is_emptied || matches!(old, Some(None));
        match old.flatten() {
            _ if is_emptied => disk.restore(&MemDisk::default()),
            Some((_, old)) => disk.restore(old),
            None => {}
        }
        let before = disk.contents();
        if lot.is_damaged {
            corrupt(&disk, &mut world.rng);
            disk.sync().expect("the disk works");
        }
        let after = disk.contents();
        let lost =
            ["view", "keys"].map(|it| before.get(it).is_none_or(|old| after.get(it) != Some(old)));
        let has_parted = snapshot.is_some_and(|it| world.forks().has_parted_from(&it.past));
        if has_parted || world.nodes().contains(&machine) {
            self.unharmed_since = None;
        }
        if world.replicas().contains(&machine) {
            return world.replica_is_harmed(machine, has_parted && !is_emptied);
        }
        if let Some(snapshot) = snapshot {
            world.forks().node_goes_back(machine, &snapshot.past);
        }
        if is_emptied || lot.is_damaged {
            world.forks().node_is_damaged(machine, is_emptied);
            world.forks().node_loses_files(machine, lost);
        }
        world.has_stopped(machine);
        world.machines[machine].open_delay = world.up_to(SECOND / 2);
    }

    /// With none, only a backup could help.
    fn keep_one_sound_disk(&mut self) {
        let first = self.world.nodes().start;
        if !(first..first + FOUNDERS).any(|it| self.world.has_sound_disk(it)) {
            let lot = Lot {
                back_to: Some(0),
                ..Lot::default()
            };
            self.befall(first, lot);
        }
    }
}
