//! Faults that stay until they are mended.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kedge_testkit::MemDisk;
use rand::{RngExt, seq::IndexedRandom};
use strum::VariantArray;

use crate::{
    violation::Checked,
    world::{DISK_DELAY, Ending, MachineId, World, network::Cut},
};

pub(super) const STEP: Duration = Duration::from_millis(100);
/// A cut also holds for machines that come later.
const MOST_MACHINES: usize = 16;
/// Longer than any run.
pub(super) const HUNG: Duration = Duration::from_secs(10_000_000);
/// Some on each side of the pace at which a replica takes its clock for a crawling one.
const SLOW_PERCENTS: [u32; 6] = [1, 1, 5, 20, 45, 60];

#[derive(Debug, Clone, Copy, PartialEq, Eq, VariantArray)]
pub(super) enum Harm {
    Killed,
    PoweredOff,
    Paused,
    CutOff,
    Deaf,
    Mute,
    CutFromReplicas,
    CutFromNodes,
    /// Each direction of each link is cut, or not.
    Tattered,
    FullDisk,
    FailingSyncs,
    HungDisk,
    StoppedClock,
    SlowClock,
    CrashLoop,
    /// It restarts with an empty disk, and reaches no node to copy from.
    Emptied,
}

impl Harm {
    pub const SILENT: &[Self] = &[Self::Killed, Self::PoweredOff, Self::Paused, Self::CutOff];
    pub const NEVER_JOINING: &[Self] = &[Self::CutFromNodes, Self::FullDisk, Self::HungDisk];
    /// For a member that will be mended.
    pub const PASSING: &[Self] = &[
        Self::Killed,
        Self::PoweredOff,
        Self::Paused,
        Self::CutOff,
        Self::CutFromNodes,
        Self::FullDisk,
    ];
    pub const OF_REPLICAS: &[Self] = &[
        Self::Killed,
        Self::PoweredOff,
        Self::Paused,
        Self::CutOff,
        Self::Deaf,
        Self::Mute,
        Self::CutFromReplicas,
        Self::CutFromNodes,
        Self::Tattered,
        Self::HungDisk,
        Self::StoppedClock,
        Self::SlowClock,
        Self::CrashLoop,
    ];
}

#[derive(Default)]
pub(super) struct Harms {
    pub struck: BTreeMap<MachineId, Harm>,
    /// If every harmed member is silent, and may be dropped.
    pub floor: Option<usize>,
    /// Machines are numbered in the order in which they came.
    pub first_joiner: MachineId,
    /// And have been mended.
    pub were_silent: Vec<MachineId>,
    /// Also those that have been mended.
    pub ever_struck: BTreeSet<MachineId>,
    pub counts: BTreeMap<String, u64>,
    cuts: Vec<(MachineId, Cut)>,
}

impl Harms {
    pub fn count(&mut self, what: String) {
        tracing::info!("{what}");
        *self.counts.entry(what).or_default() += 1;
    }

    pub fn strike_with_any(&mut self, world: &mut World, machine: MachineId, kinds: &[Harm]) {
        let harm = *kinds.choose(&mut world.rng).expect("there are kinds");
        self.mend(world, machine);
        self.struck.insert(machine, harm);
        self.ever_struck.insert(machine);
        tracing::info!("at machine {machine}:");
        self.count(format!("harm {harm:?}"));
        let all = Vec::from_iter(0..MOST_MACHINES);
        let (replicas, nodes) = all.split_at(world.layout.replicas);
        let host = &mut world.machines[machine];
        match harm {
            Harm::Killed | Harm::CrashLoop => world.end_all(machine, Ending::Kill),
            Harm::PoweredOff => world.end_all(machine, Ending::PowerLoss),
            Harm::Paused => world.processes[host.running[0]].backlog = Some(Vec::new()),
            Harm::CutOff => self.cut(world, machine, &all, &all),
            Harm::Deaf => self.cut(world, machine, &all, &[]),
            Harm::Mute => self.cut(world, machine, &[], &all),
            Harm::CutFromReplicas => self.cut(world, machine, replicas, replicas),
            Harm::CutFromNodes => self.cut(world, machine, nodes, nodes),
            Harm::Tattered => {
                let [from, to] = [(); 2]
                    .map(|()| Vec::from_iter(all.iter().copied().filter(|_| world.rng.random())));
                self.cut(world, machine, &from, &to);
            }
            Harm::FullDisk => host.disk.set_full(true),
            Harm::FailingSyncs => host.disk.set_syncs_fail(true),
            Harm::HungDisk => host.disk_delay = HUNG,
            Harm::StoppedClock => host.clock.set_rate(world.now, 0),
            Harm::SlowClock => {
                let percent = *SLOW_PERCENTS
                    .choose(&mut world.rng)
                    .expect("there are some");
                tracing::info!("it runs at {percent}%");
                host.clock.set_rate(world.now, percent);
            }
            Harm::Emptied => {
                crate::disasters::restart_from(world, machine, &MemDisk::default());
                self.cut(world, machine, nodes, nodes);
            }
        }
    }

    pub fn mend(&mut self, world: &mut World, machine: MachineId) {
        let Some(harm) = self.struck.remove(&machine) else {
            return;
        };
        tracing::info!("machine {machine} is mended");
        if Harm::SILENT.contains(&harm) {
            self.were_silent.push(machine);
        }
        self.cuts.retain(|(it, _)| *it != machine);
        self.apply_cuts(world);
        let host = &mut world.machines[machine];
        host.disk.set_full(false);
        host.disk.set_syncs_fail(false);
        host.disk_delay = DISK_DELAY;
        world.mend_clock(machine);
        // The job under way would never end.
        if harm == Harm::HungDisk {
            world.end_all(machine, Ending::PowerLoss);
        }
        match world.machines[machine].running.first() {
            Some(&pid) => world.resume(pid),
            None => _ = world.boot(machine),
        }
    }

    /// Lets a moment pass.
    pub fn step(&self, world: &mut World) -> Checked {
        for (&machine, &harm) in &self.struck {
            if harm == Harm::CrashLoop && world.one_in(15) {
                world.end_all(machine, Ending::Kill);
                world.boot(machine);
            }
        }
        world.run_for(STEP)
    }

    pub fn cut(&mut self, world: &mut World, at: MachineId, from: &[MachineId], to: &[MachineId]) {
        tracing::info!("it hears none of {from:?}, and reaches none of {to:?}");
        for (from, to) in [(from.to_vec(), vec![at]), (vec![at], to.to_vec())] {
            let cut = Cut {
                from,
                to,
                until: Duration::MAX,
                holds: false,
            };
            self.cuts.push((at, cut));
        }
        self.apply_cuts(world);
    }

    fn apply_cuts(&self, world: &mut World) {
        world.network.cuts = self.cuts.iter().map(|(_, it)| it.clone()).collect();
    }
}
