//! The load: a workload's clients, spread over processes that each write a record of what they sent and got.

mod balancers;
mod pace;
mod recorder;
mod stalls;
pub mod worker;

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

pub use self::stalls::Stalls;
use crate::host::disk;
use crate::host::process::{Group, Helper, find_program, raise_file_limit};
use crate::issuer::Issuer;
use crate::layout::Operator;
use crate::record::Micros;
use crate::traffic::{Population, Shard};
use crate::value;
use crate::workload::Workload;

/// One machine's part of a load. Its steps are [`Load::preload`], [`Load::connect`], [`Load::start`],
/// [`Load::wait`] or [`Load::stop`], and [`Load::read_back`]. Its processes end when it is dropped.
pub struct Load {
    workers: Vec<Helper>,
    _group: Group,
}

/// Which part of a load runs here, and against what.
pub struct Placement<'a> {
    /// A folder that [`crate::layout::Operator::lay_out`] made.
    pub cluster: &'a Path,
    /// The folder for the records.
    pub records: &'a Path,
    pub share: Shard,
    /// The region of all these clients. Without it they are spread over the workload's regions.
    pub region: Option<&'a str>,
}

#[derive(Serialize, Deserialize)]
struct Setup {
    workload: Workload,
    cluster: PathBuf,
    record: PathBuf,
    shard: Shard,
    region: Option<String>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Order {
    Preload,
    Connect,
    Start(Micros),
    /// Ends the phases early. It gets no reply of its own.
    Stop,
    ReadBack,
}

/// A client may hold a stream and a datagram socket for each of three nodes, and a process may open 20,000 files.
const CLIENTS_A_PROCESS: f64 = 2000.0;
/// What one thread can send, from clients whose requests share packets.
const REQUESTS_A_PROCESS: f64 = 15_000.0;
/// Beside the servers, a request that is alone in its packet costs the load up to 200 µs, and a fault brings
/// handshakes and hedges. See journal/two-untuned-workloads.md.
const LONE_REQUESTS_A_PROCESS: f64 = 2000.0;
const SECRETS_A_PROCESS: f64 = 1e6;
const RECORD_EXTENSION: &str = "record";

impl Load {
    /// Starts the processes. The workload's [`apps`] must exist before the first step.
    pub fn new(workload: &Workload, placement: &Placement) -> Result<Self> {
        let Placement {
            cluster,
            records,
            share,
            region,
        } = *placement;
        ensure!(
            share.count <= workload.clients,
            "there are more shares than clients"
        );
        raise_file_limit();
        std::fs::create_dir_all(records)
            .with_context(|| format!("cannot make {}", records.display()))?;
        let needed = (f64::from(workload.clients) / CLIENTS_A_PROCESS)
            .max(workload.peak_per_s() / REQUESTS_A_PROCESS)
            .max(workload.secrets as f64 / SECRETS_A_PROCESS);
        // Every machine computes the same count, so their shards fit together.
        let enough = (needed / f64::from(share.count)).ceil() as u32;
        let enough = match share.count {
            1 => enough.max(processes_for_lone_requests(workload)?),
            _ => enough,
        };
        let processes = workload.load_processes.map_or(enough, Into::into);
        let processes = processes.min(workload.clients / share.count);
        let (group, program, began) = (
            Group::new()?,
            (workload.load_program.clone()).map_or_else(|| find_program("kedge-lab"), Ok)?,
            crate::record::now(),
        );
        let start = |process| {
            let shard = Shard {
                index: share.index + share.count * process,
                count: share.count * processes,
            };
            let mut worker = group.spawn_helper(Command::new(&program).arg("load-worker"))?;
            worker.tell(&Setup {
                workload: workload.clone(),
                cluster: cluster.into(),
                record: records.join(format!("{began}-{}.{RECORD_EXTENSION}", shard.index)),
                shard,
                region: region.map(Into::into),
            })?;
            Ok(worker)
        };
        Ok(Self {
            workers: (0..processes).map(start).collect::<Result<_>>()?,
            _group: group,
        })
    }

    /// Writes this share of the workload's secrets.
    pub fn preload(&mut self) -> Result<()> {
        self.tell(Order::Preload)?;
        self.wait().context("cannot load the secrets")
    }

    pub fn connect(&mut self) -> Result<()> {
        self.tell(Order::Connect)?;
        self.wait().context("cannot connect the clients")
    }

    /// Returns at once. The first phase begins at `at`.
    pub fn start(&mut self, at: Micros) -> Result<()> {
        self.tell(Order::Start(at))
    }

    /// Waits until the phases are over.
    pub fn wait(&mut self) -> Result<()> {
        let replies = self.workers.iter_mut().map(Helper::hear::<Option<String>>);
        match replies
            .collect::<Result<Vec<_>>>()?
            .into_iter()
            .flatten()
            .next()
        {
            Some(error) => bail!(error),
            None => Ok(()),
        }
    }

    /// Ends the phases now.
    pub fn stop(&mut self) -> Result<()> {
        self.tell(Order::Stop)?;
        self.wait()
    }

    /// Reads what was written, so that the check sees a write that was lost after its last read.
    pub fn read_back(&mut self) -> Result<()> {
        self.tell(Order::ReadBack)?;
        self.wait().context("cannot read the secrets back")
    }

    /// The CPU time of its processes so far.
    pub fn cpu_s(&self) -> f64 {
        self.workers
            .iter()
            .map(|worker| worker.process.usage().cpu_s)
            .sum()
    }

    fn tell(&mut self, order: Order) -> Result<()> {
        self.workers
            .iter_mut()
            .try_for_each(|worker| worker.tell(&order))
    }
}

/// As far as half of this machine's cores go.
fn processes_for_lone_requests(workload: &Workload) -> Result<u32> {
    let cores = std::thread::available_parallelism()?.get() as u32;
    let wanted = (workload.peak_per_s() / LONE_REQUESTS_A_PROCESS).ceil() as u32;
    Ok(wanted.min(cores / 2))
}

/// Creates the apps that a workload uses, gives its orders, and lists the issuer of its tokens.
pub fn admit(workload: &Workload, operator: &Operator) -> Result<()> {
    let apps = Population::of(workload).apps;
    let names = apps.iter().map(|&(app, _)| value::app_name(app));
    operator.create_apps(&Vec::from_iter(names))?;
    if let Some(floor) = workload.drop_silent_above {
        operator.run(&["node", "minimum", &floor.to_string(), "--drop-silent"])?;
    }
    if workload.log_in {
        Issuer::of(&operator.folder)?.introduce(operator)?;
    }
    if workload.platform_policy {
        crate::platform::apply_policy(operator)?;
    }
    if !workload.lease_derives {
        crate::platform::turn_leased_derives_off(operator)?;
    }
    Ok(())
}

/// The records in a folder and its subfolders. Fails if there are none.
pub fn records_in(folder: &Path) -> Result<Vec<PathBuf>> {
    let files = disk::files(folder)
        .into_iter()
        .map(|file| folder.join(file));
    let records: Vec<_> = files
        .filter(|file| file.extension().is_some_and(|it| it == RECORD_EXTENSION))
        .collect();
    ensure!(
        !records.is_empty(),
        "{} is not a folder with records from `kedge-lab load`",
        folder.display()
    );
    Ok(records)
}
