//! `kedge-lab compare`: Kedge beside Vault, etcd, NATS and a bare TLS server, under the same load on the same cores.
//!
//! Every system uses mutual TLS, every answer is checked, and every server process's CPU time counts.

pub mod bare;
mod etcd;
mod http;
mod kedge;
mod nats;
mod peer;
mod store;
mod system;
mod table;
mod vault;

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use self::{
    system::System,
    table::{Kind, Row, SYSTEMS, TARGETS, Work},
};
use crate::bench::loops::{Figures, Loops, WARM_UP};
use crate::host::process::raise_file_limit;

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Systems, rows or both, such as `etcd5,put,kedge3.derive` [default: all].
    #[arg(long, value_name = "NAME,..", value_delimiter = ',')]
    only: Vec<String>,
    /// How often to go through the systems, each on a new cluster.
    #[arg(long, value_name = "N", default_value = "3")]
    runs: NonZeroUsize,
    /// How long to time each row, after a second's warming up.
    #[arg(long, value_name = "S", default_value = "3", value_parser = clap::value_parser!(u64).range(1..=60))]
    seconds: u64,
    /// The executable to time [default: the `kedge` beside this one].
    #[arg(long, value_name = "FILE")]
    kedge: Option<PathBuf>,
}

/// Prints each run's rows as they come, then the targets that the medians meet or miss.
pub fn run(options: &Options) -> Result<()> {
    let chosen = choose(&options.only)?;
    raise_file_limit();
    let loops = share_cores(Duration::from_secs(options.seconds))?;
    let mut results = BTreeMap::<_, Vec<_>>::new();
    println!(
        "{:<26} {:>9} {:>9} {:>8} {:>8} {:>5}",
        "row", "per_s", "per_cpu_s", "p50_ms", "p99_ms", "least"
    );
    for _ in 0..options.runs.get() {
        for (kind, rows) in &chosen {
            let mut system =
                start(*kind, options).with_context(|| format!("cannot start {kind}"))?;
            for row in rows {
                let name = format!("{kind}.{}", row.name);
                let figures = system.measure(&loops, row.work, row.shape);
                let figures = figures.with_context(|| format!("in {name}"))?;
                print_row(&name, &figures);
                for (cause, count) in system.take_refusals() {
                    println!("  {count} times: {cause}");
                }
                results.entry(name).or_default().push(figures);
            }
        }
    }
    for verdict in TARGETS.iter().filter_map(|target| target.judge(&results)) {
        println!("{verdict}");
    }
    Ok(())
}

fn choose(only: &[String]) -> Result<Vec<(Kind, Vec<&'static Row>)>> {
    let names = |kind: Kind, row: &Row| {
        [
            kind.to_string(),
            row.name.into(),
            format!("{kind}.{}", row.name),
        ]
    };
    let all = SYSTEMS
        .iter()
        .flat_map(|(kind, rows)| rows.iter().map(|row| names(*kind, row)));
    let all: Vec<_> = all.collect();
    if let Some(unknown) = only
        .iter()
        .find(|name| !all.iter().any(|row| row.contains(name)))
    {
        let rows: Vec<_> = all.iter().map(|[.., whole]| whole.as_str()).collect();
        bail!(
            "{unknown:?} names no system or row; there are {}",
            rows.join(", ")
        );
    }
    let chosen = SYSTEMS.iter().map(|&(kind, rows)| {
        let wanted =
            |row: &&Row| only.is_empty() || names(kind, row).iter().any(|name| only.contains(name));
        (kind, rows.iter().filter(wanted).collect::<Vec<_>>())
    });
    Ok(chosen.filter(|(_, rows)| !rows.is_empty()).collect())
}

/// Keeps three cores in eight for the load. Servers inherit the rest from this thread.
fn share_cores(length: Duration) -> Result<Loops> {
    let mut servers = sched_getaffinity(None)?;
    ensure!(
        servers.count() >= 2,
        "the comparison needs two cores or more"
    );
    let wanted = (servers.count() as usize * 3 / 8).max(1);
    let cores = (0..CpuSet::MAX_CPU)
        .rev()
        .filter(|&core| servers.is_set(core));
    let mut load = CpuSet::new();
    for core in cores.take(wanted).collect::<Vec<_>>() {
        servers.unset(core);
        load.set(core);
    }
    sched_setaffinity(None, &servers)?;
    Ok(Loops {
        threads: wanted.try_into()?,
        length,
        warm_up: WARM_UP,
        cores: Some(load),
    })
}

fn start(kind: Kind, options: &Options) -> Result<Box<dyn System>> {
    Ok(match kind {
        Kind::Kedge(nodes) => Box::new(kedge::start(nodes, options.kedge.clone())?),
        Kind::Bare(servers) => Box::new(bare::Bare::start(servers)?),
        Kind::Vault(nodes) => Box::new(vault::Vault::start(nodes)?),
        Kind::Etcd(members) => Box::new(etcd::start(members)?),
        Kind::Nats(servers) => Box::new(nats::start(servers)?),
    })
}

fn print_row(name: &str, figures: &Figures) {
    let Figures {
        per_s,
        per_cpu_s,
        p50_ms,
        p99_ms,
        least_share,
        ..
    } = figures;
    print!(
        "{name:<26} {per_s:>9.0} {per_cpu_s:>9.0} {p50_ms:>8.2} {p99_ms:>8.2} {least_share:>5.2}"
    );
    match figures.refused {
        0 => println!(),
        refused => println!("  {refused} refused, p99 {:.0} ms", figures.refusal_p99_ms),
    }
}
