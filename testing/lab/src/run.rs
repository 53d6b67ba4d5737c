//! `kedge-lab run`: a whole workload, on a new cluster on this machine.

use std::fs;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::Result;

use crate::cluster::{Cluster, Server};
use crate::faults::{self, Injector};
use crate::host::process::find_program;
use crate::load::Load;
use crate::record::{self, SECOND};
use crate::timeline::{Event, Span, Timeline};
use crate::toll::{Reserved, Tolled};
use crate::workload::{Action, Workload};
use crate::{check::Report, cluster::Spec};

#[derive(Clone, Debug, Default, clap::Args)]
pub struct Options {
    /// Use and keep this new folder: logs, records, timeline.json, report.json and waits.csv.
    #[arg(long, value_name = "DIR")]
    pub out: Option<PathBuf>,
    /// The executable to test [default: the `kedge` beside this one, to which an `upgrade` also leads].
    #[arg(long, value_name = "FILE")]
    pub kedge: Option<PathBuf>,
    /// Threads for each server's connections [default: the cores, shared among the key nodes].
    #[arg(long, value_name = "N")]
    pub server_threads: Option<NonZeroUsize>,
}

/// More threads than this only add to the scheduler's work, since the load and the hosts need cores too.
const MAX_DEFAULT_THREADS: usize = 4;

impl Options {
    pub(crate) fn spec(&self, workload: &Workload, strikes: &[faults::Strike]) -> Result<Spec> {
        let has = |action| strikes.iter().any(|strike| strike.fault.action == action);
        Ok(Spec {
            replicas: workload.registries,
            has_witnesses: workload.witnesses,
            drop_silent_above: workload.drop_silent_above.map(|it| it.get().into()),
            regions: workload.regions.clone(),
            round_trip_ms: workload.round_trips()?,
            shim: strikes.iter().any(|it| it.fault.action.needs_shim()),
            power_loss: has(Action::PowerLoss),
            threads: self.server_threads,
            seed: workload.seed,
            kedge: self.kedge.clone(),
            upgrade_to: has(Action::Upgrade)
                .then(|| find_program("kedge"))
                .transpose()?,
            folder: self.out.clone(),
            ..Spec::new(workload.nodes)
        })
    }
}

/// Prints its progress to stderr. A temporary folder is kept if a promise was broken or a step failed.
pub fn run(workload: &Workload, options: &Options) -> Result<Report> {
    let strikes = faults::plan(workload);
    let reserved = (workload.toll.map(|it| Reserved::new(it, &strikes))).transpose()?;
    let cores = match workload.toll.and_then(|it| it.node_cores) {
        Some(cores) => cores.get(),
        None => std::thread::available_parallelism()?.get(),
    };
    let shared = NonZeroUsize::new((cores / workload.nodes).clamp(1, MAX_DEFAULT_THREADS));
    let spec = Spec {
        threads: options.server_threads.or(shared),
        hostile: reserved.is_none(),
        ..options.spec(workload, &strikes)?
    };
    let mut cluster = Cluster::prepare(spec)?;
    let tolled = reserved.map(|it| it.connect(&mut cluster)).transpose()?;
    let report = step(&format!("Started {} key nodes", workload.nodes), || {
        cluster.boot()
    })
    .and_then(|()| drive(&mut cluster, workload, strikes, tolled));
    if !report
        .as_ref()
        .is_ok_and(|report| report.violation_count == 0)
    {
        cluster.keep_folder();
    }
    report
}

fn drive(
    cluster: &mut Cluster,
    workload: &Workload,
    strikes: Vec<faults::Strike>,
    tolled: Option<Tolled>,
) -> Result<Report> {
    let mut load = step(&format!("Loaded {} secrets", workload.secrets), || {
        cluster.prepare_load(workload)
    })?;
    let mut injector = Injector::new(cluster, strikes)?;
    step(&format!("Made {} clients", workload.clients), || {
        load.connect()
    })?;
    let levied = tolled.map(|it| it.levy(injector.cluster())).transpose()?;

    eprintln!("Running for {} s.", workload.seconds());
    // On a whole second, so that the seconds of the report are those of the workload.
    let start = (record::now() + SECOND / 4).next_multiple_of(SECOND);
    let before = cpu_s(injector.cluster(), &load);
    let folder = injector.cluster().folder().to_owned();
    let counting = (levied.as_ref()).map(|it| it.count(start, workload.seconds() as u64, folder));
    load.start(start)?;
    injector.run(start, workload.seconds())?;
    load.wait()?;
    let after = cpu_s(injector.cluster(), &load);
    let [servers, proxies, clients] =
        [0, 1, 2].map(|part| (after[part] - before[part]) / workload.seconds());
    eprintln!(
        "Cores in use: {servers:.1} by servers, {proxies:.1} by their proxies and {clients:.1} by clients."
    );
    let mut timeline = injector.finish()?;
    timeline.windows = workload.windows(start);
    read_back(&mut load, &mut timeline);
    if let Some((levied, counting)) = levied.as_ref().zip(counting) {
        timeline.queues = counting.join().expect("counting does not panic")?;
        levied.observe(cluster, &mut timeline);
    }
    drop(load);
    let timeline = cluster.observe(timeline)?;
    cluster.kill_servers(&cluster.servers());

    fs::write(
        cluster.folder().join("timeline.json"),
        serde_json::to_vec_pretty(&timeline)?,
    )?;
    let report = step("Checked the records", || {
        cluster.report(&timeline, &workload.expect)
    })?;
    report.write(cluster.folder())?;
    Ok(report)
}

/// A cluster that can't be read at the end has never recovered.
pub(crate) fn read_back(load: &mut Load, timeline: &mut Timeline) {
    if let Err(error) = step("Read everything back", || load.read_back()) {
        let (at, what) = (record::now(), format!("{error:#}"));
        timeline.events.push(Event { at, what });
        timeline.recoveries.push(Span { from: at, to: None });
    }
}

/// The CPU time so far of the servers, their proxies and the clients.
fn cpu_s(cluster: &Cluster, load: &Load) -> [f64; 3] {
    let total = |cpu_s: fn(&Server) -> f64| {
        cluster
            .servers()
            .iter()
            .map(|&id| cpu_s(&cluster[id]))
            .sum()
    };
    [
        total(|server| server.usage().cpu_s),
        total(Server::proxy_cpu_s),
        load.cpu_s(),
    ]
}

/// Runs a step and says how long it took.
pub fn step<T>(done: &str, work: impl FnOnce() -> Result<T>) -> Result<T> {
    let began = Instant::now();
    let result = work()?;
    eprintln!("{done} in {:.1} s.", began.elapsed().as_secs_f64());
    Ok(result)
}
