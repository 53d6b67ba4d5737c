//! Writes at rising rates: how many are answered, and how long they and reads wait in each region.

use std::{fmt, time::Duration};

use kedge_core::write::Outcome;
use rand::seq::IndexedRandom;

use super::{PATIENCE, SETTLE, harborline};
use crate::{
    Violation,
    clients::{Kind, Load, REGIONS_LIBRARIES, Served},
    violation::Checked,
    world::{Pid, World},
};

const STEP: Duration = Duration::from_millis(1);
const STEPS_A_SECOND: u32 = 1000;
const READS_A_SECOND: u32 = 300;

#[derive(Debug, clap::Args)]
pub struct Ramp {
    #[arg(value_parser = clap::value_parser!(u16).range(3..))]
    pub nodes: u16,
    /// Writes a second. Each follows the last without a pause
    #[arg(required = true, value_delimiter = ',')]
    pub rates: Vec<u32>,
    /// At each rate
    #[arg(long, default_value_t = 3)]
    pub seconds: u32,
    #[arg(long, default_value_t = 1024, value_parser = clap::value_parser!(u16).range(16..))]
    pub value_bytes: u16,
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

/// One second of a ramp, with the requests that were answered in it.
#[derive(Debug, Default)]
pub struct Second {
    pub offered: u32,
    /// Sorted, for each region.
    pub writes: [Vec<Duration>; 3],
    pub reads: Vec<Duration>,
    /// Requests that have waited for 2 s, and are given up.
    pub late: usize,
}

/// Each region's client asks its own nodes. Connections shake hands and start slowly, as TCP's do.
pub fn ramp(ramp: &Ramp, mut report: impl FnMut(Second)) -> Result<(), Violation> {
    let mut world = harborline(ramp.nodes.into(), ramp.seed);
    world.network.connections = Some(Default::default());
    world.await_service(PATIENCE)?;
    // It keeps the clients' leases fresh.
    world.set_load(Some(Load::Puts(20 * STEP)));
    world.run_for(SETTLE)?;
    let mut open = Vec::new();
    for &rate in &ramp.rates {
        for _ in 0..ramp.seconds {
            report(world.offer(rate, ramp.value_bytes.into(), &mut open)?);
        }
    }
    Ok(())
}

impl World {
    fn offer(
        &mut self,
        rate: u32,
        bytes: usize,
        open: &mut Vec<(usize, usize)>,
    ) -> Checked<Second> {
        let nodes: [Vec<Pid>; 3] = std::array::from_fn(|region| {
            let is_near = |it: &Pid| self.machines[self.processes[*it].machine].region == region;
            self.in_service().filter(is_near).collect()
        });
        let mut second = Second {
            offered: rate,
            ..Second::default()
        };
        for step in 0..STEPS_A_SECOND {
            let due = |rate: u32| (step + 1) * rate / STEPS_A_SECOND - step * rate / STEPS_A_SECOND;
            for turn in 0..due(rate) + due(READS_A_SECOND) {
                let number = self.clients.operations.len();
                let kind = match turn < due(rate) {
                    true => Kind::Write(self.put(format!("ramp/{number}"), bytes)),
                    false => Kind::Get("ramp/0".into()),
                };
                let region = number % 3;
                let node = nodes[region].choose(&mut self.rng).copied();
                open.push((region, self.begin(REGIONS_LIBRARIES[region], kind, node)));
            }
            self.run_for(STEP)?;
            open.retain(|&(region, number)| {
                let operation = &self.clients.operations[number];
                let wait = self.now - operation.started_at;
                match operation.answer {
                    Some(Served::Written(Outcome::Done { .. })) => second.writes[region].push(wait),
                    Some(Served::Value(_)) => second.reads.push(wait),
                    _ if wait >= kedge_core::timing::OTHER_ON_TIME => second.late += 1,
                    _ => return true,
                }
                false
            });
        }
        let lists = second.writes.iter_mut().chain([&mut second.reads]);
        lists.for_each(|it| it.sort_unstable());
        Ok(second)
    }
}

impl Second {
    pub fn written(&self) -> usize {
        self.writes.iter().map(Vec::len).sum()
    }
}

impl fmt::Display for Second {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let at = |waits: &Vec<Duration>, percent: usize| {
            let wait = waits.get(waits.len() * percent / 100);
            wait.map_or(0, Duration::as_millis)
        };
        write!(
            f,
            "{:6} offered {:6} written {:5} late; ms: p50 {:3?} p99 {:3?}, reads {:3} and {:3}",
            self.offered,
            self.written(),
            self.late,
            self.writes.each_ref().map(|it| at(it, 50)),
            self.writes.each_ref().map(|it| at(it, 99)),
            at(&self.reads, 50),
            at(&self.reads, 99),
        )
    }
}
