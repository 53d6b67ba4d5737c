//! How long nodes take to catch up, on links of 1 Gbit/s with Harborline's round trips. Jobs take no CPU time here.

use std::{fmt, sync::atomic::Ordering::Relaxed, time::Duration};

use kedge_store::Tuning;
use kedge_testkit::MemDisk;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::{PATIENCE, SETTLE};
use crate::{
    Violation,
    clients::Load,
    disasters::{copy_disks, restart_from},
    violation::Checked,
    world::{Layout, MachineId, World, network::Cut},
};

/// Between the writes that fill the cluster, and between those that go on while nodes catch up.
const FILLING: Duration = Duration::from_micros(200);
const USUAL: Duration = Duration::from_millis(1);
const STEP: Duration = Duration::from_millis(10);

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Shock {
    /// The key nodes of a region without the sequencer are cut off, and return
    Region,
    /// One node's disk goes back
    Rollback,
    /// The disks of 17 nodes in 30 go back
    Majority,
    /// One node's disk is emptied
    Wipe,
}

#[derive(Debug, Clone, Copy, clap::Args)]
pub struct Absence {
    pub shock: Shock,
    #[arg(long, default_value_t = 9, value_parser = clap::value_parser!(u16).range(3..))]
    pub nodes: u16,
    /// Of 1 KB, before the shock
    #[arg(long, default_value_t = 10_000)]
    pub secrets: u32,
    /// The writes of 1 KB that the nodes miss
    #[arg(long, default_value_t = 20_000)]
    pub missed: u32,
    /// How many MiB of recent blocks a node keeps. With 5 million secrets it is about 650
    #[arg(long, default_value_t = 650)]
    pub history_mib: u32,
    /// Limits each path between regions to this many Mbit/s, once the nodes are back
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    pub ocean_mbit: Option<u64>,
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

#[derive(Debug)]
pub struct Return {
    pub all_serving: Duration,
    pub writes_back: Duration,
    /// By the node that received most, with the usual traffic.
    pub received_bytes: u64,
    pub ocean_bytes: u64,
    pub pieces: u64,
}

pub fn catch_up(absence: Absence) -> Result<Return, Violation> {
    let layout = Layout {
        replicas: 5,
        regions: 3,
        min_nodes: 3,
        tuning: Tuning::keeping(u64::from(absence.history_mib) << 20),
    };
    let mut world = World::new(layout, ChaCha8Rng::seed_from_u64(absence.seed));
    world.start(absence.nodes.into());
    world.await_service(PATIENCE)?;
    world.run_for(SETTLE)?;
    world.write_many(absence.secrets)?;

    let victims = world.victims(absence.shock);
    let mut disks = Vec::new();
    for &victim in &victims {
        match absence.shock {
            Shock::Rollback | Shock::Majority => {
                disks.extend(copy_disks(&world, victim..victim + 1))
            }
            Shock::Wipe => disks.push((victim, MemDisk::default())),
            Shock::Region => {}
        }
    }
    if absence.shock == Shock::Region {
        let others: Vec<_> = (0..world.machines.len())
            .filter(|it| !victims.contains(it))
            .collect();
        for (from, to) in [(&victims, &others), (&others, &victims)] {
            let (from, to, until, holds) = (from.clone(), to.clone(), Duration::MAX, false);
            world.network.cuts.push(Cut {
                from,
                to,
                until,
                holds,
            });
        }
        world.set_load(None);
        world.run_for(SETTLE)?;
    }
    world.write_many(absence.missed)?;
    world.network.cuts.clear();
    (world.network.ocean_limit, world.network.ocean_bytes) = (absence.ocean_mbit, 0);
    (disks.into_iter()).for_each(|(victim, disk)| restart_from(&mut world, victim, &disk));
    world.measure_return(&victims)
}

impl World {
    fn write_many(&mut self, count: u32) -> Checked {
        let goal = self.oracle.history.floor + u64::from(count);
        self.set_load(Some(Load::Puts(FILLING)));
        while self.oracle.history.floor < goal {
            self.run_for(STEP)?;
        }
        self.set_load(Some(Load::Puts(USUAL)));
        self.run_for(Duration::from_secs(1))
    }

    fn victims(&self, shock: Shock) -> Vec<MachineId> {
        let sequencer = self.processes[self.sequencer().expect("the cluster serves")].machine;
        let away = (self.machines[sequencer].region + 1) % 3;
        let is_away = |it: &MachineId| self.machines[*it].region == away;
        match shock {
            Shock::Region => self.nodes().filter(is_away).collect(),
            Shock::Majority => self.nodes().take(self.nodes().len() * 17 / 30).collect(),
            Shock::Rollback | Shock::Wipe => self.nodes().filter(is_away).take(1).collect(),
        }
    }

    fn measure_return(&mut self, victims: &[MachineId]) -> Checked<Return> {
        let pids: Vec<_> = victims
            .iter()
            .map(|&it| self.machines[it].running[0])
            .collect();
        let received = |world: &Self| {
            Vec::from_iter(pids.iter().map(|&it| world.processes[it].received.bytes))
        };
        let (start, before) = (self.now, received(self));
        let (mut all_serving, mut writes_back) = (None, None);
        // Writes that were under way may still land, so only later ones count.
        let is_writing = |world: &Self| world.oracle.last_write_at > start + 30 * STEP;
        while self.now < start + PATIENCE && (all_serving.is_none() || writes_back.is_none()) {
            self.run_for(STEP)?;
            let serves = pids
                .iter()
                .all(|&it| self.processes[it].refusal().is_none());
            all_serving = all_serving.or(serves.then(|| self.now - start));
            writes_back = writes_back.or(is_writing(self).then(|| self.now - start));
        }
        let gains = received(self)
            .into_iter()
            .zip(before)
            .map(|(now, then)| now - then);
        let result = Return {
            all_serving: all_serving.unwrap_or(PATIENCE),
            writes_back: writes_back.unwrap_or(PATIENCE),
            received_bytes: gains.max().unwrap_or(0),
            ocean_bytes: self.network.ocean_bytes,
            pieces: self.counts(|it| it.pieces_fetched.load(Relaxed)).sum(),
        };
        self.set_load(None);
        self.demand_progress(PATIENCE)?;
        Ok(result)
    }
}

impl fmt::Display for Return {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "all serve after {:.2?}, and writes go on after {:.2?}; a node received at most {:.0} MB, and {:.0} MB crossed between regions; {} pieces of state were copied",
            self.all_serving,
            self.writes_back,
            self.received_bytes as f64 / 1e6,
            self.ocean_bytes as f64 / 1e6,
            self.pieces
        )
    }
}
