//! The lab's command line. `docs/evidence/lab.md` is its manual.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::{Args, Parser};
use kedge_lab::check::{Checker, Report};
use kedge_lab::host::process::find_program;
use kedge_lab::layout::{Operator, Sites};
use kedge_lab::load::{self, Load, Placement};
use kedge_lab::record::{self, SECOND};
use kedge_lab::reference::Reference;
use kedge_lab::run::step;
use kedge_lab::timeline::Timeline;
use kedge_lab::traffic::Shard;
use kedge_lab::workload::{Overrides, Workload};
use kedge_lab::{bench, compare, host, play, run};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Puts load and faults on a Kedge cluster, and checks every answer.
///
/// Exits 1 on a broken promise, 2 on a missed expectation, and 3 if it could not do its work.
#[derive(Parser)]
#[command(name = "kedge-lab", version)]
enum Command {
    /// Run a workload on a new cluster on this machine, behind hostile hosts.
    Run {
        #[command(flatten)]
        workload: WorkloadArgs,
        #[command(flatten)]
        options: run::Options,
        /// Print the report as JSON.
        #[arg(long)]
        json: bool,
    },
    /// Play this machine's part in a workload on many. Start the same command on each.
    Play {
        #[command(flatten)]
        workload: WorkloadArgs,
        /// One part a line: `check|load|abuse|authority|registry|witness|node REGION HOST:PORT`.
        #[arg(long, value_name = "FILE")]
        hosts: PathBuf,
        /// This machine, as that list spells it [default: its host name].
        #[arg(long, value_name = "HOST")]
        me: Option<String>,
        #[command(flatten)]
        options: run::Options,
        /// Print the report as JSON.
        #[arg(long)]
        json: bool,
    },
    /// Time each operation on a new, healthy cluster. Prints `OPERATION.FIGURE VALUE` lines.
    Bench(bench::Options),
    /// Time Kedge beside Vault, etcd and a bare TLS server. `./compare` installs those, and runs this.
    Compare(compare::Options),
    /// Make the files of a cluster on other machines: a folder for each server.
    Layout {
        /// One server a line: `authority|registry|node REGION HOST:PORT`.
        hosts: PathBuf,
        /// A new folder.
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
        /// The executable that the machines will run [default: the `kedge` beside this one].
        #[arg(long, value_name = "FILE")]
        kedge: Option<PathBuf>,
    },
    /// Create a workload's apps on a running cluster, and write this machine's share of its secrets.
    Preload {
        #[command(flatten)]
        load: LoadArgs,
        /// The executable that creates the apps [default: the `kedge` beside this one].
        #[arg(long, value_name = "FILE")]
        kedge: Option<PathBuf>,
    },
    /// Run this machine's share of a workload's phases on a running cluster, without its faults.
    Load {
        #[command(flatten)]
        load: LoadArgs,
        /// The Unix time, in seconds, at which every share begins [default: once connected].
        #[arg(long, value_name = "TIME")]
        start_at: Option<u32>,
    },
    /// Check the records of every load machine together.
    Check(CheckArgs),
    #[command(hide = true)]
    Proxy,
    #[command(hide = true)]
    LoadWorker,
    #[command(hide = true)]
    Impostor,
    #[command(hide = true)]
    Bare,
}

#[derive(Args)]
struct WorkloadArgs {
    /// The workload; testing/workloads/harborline.toml explains the format.
    file: PathBuf,
    #[command(flatten)]
    overrides: Overrides,
}

#[derive(Args)]
struct LoadArgs {
    #[command(flatten)]
    workload: WorkloadArgs,
    /// The folder that `layout` made.
    #[arg(long, value_name = "DIR")]
    cluster: PathBuf,
    /// Add the records to this folder.
    #[arg(long, value_name = "DIR")]
    records: PathBuf,
    /// This machine is number I, from 0, of N load machines.
    #[arg(long, value_name = "I/N", default_value = "0/1")]
    share: Shard,
    /// The region in which this machine is [default: clients take the workload's regions in turn].
    #[arg(long)]
    region: Option<String>,
}

#[derive(Args)]
struct CheckArgs {
    /// The workload, for its [expect].
    file: PathBuf,
    /// Folders of records, searched with their subfolders.
    #[arg(required = true)]
    records: Vec<PathBuf>,
    /// Records of an earlier load on the same cluster: checked too, but in no figure.
    #[arg(long, value_name = "DIR")]
    earlier: Vec<PathBuf>,
    /// What was done to the servers, as JSON.
    #[arg(long, value_name = "FILE")]
    timeline: Option<PathBuf>,
    /// A serving node's folder inside the cluster's, to check derived keys against its master secret
    /// [default: check them against each other].
    #[arg(long, value_name = "DIR")]
    node: Option<PathBuf>,
    /// The most by which a load machine's clock may be wrong.
    #[arg(long, value_name = "MS", default_value = "0")]
    clock_error_ms: u32,
    /// Write report.json and waits.csv to this folder.
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// Print the report as JSON.
    #[arg(long)]
    json: bool,
}

const FAILED: u8 = 3;

fn main() -> ExitCode {
    let command = Command::try_parse().unwrap_or_else(|error| {
        _ = error.print();
        std::process::exit(if error.use_stderr() { FAILED.into() } else { 0 })
    });
    ExitCode::from(command.run().unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        FAILED
    }))
}

impl Command {
    fn run(self) -> Result<u8> {
        match self {
            Self::Run {
                workload,
                options,
                json,
            } => return print(&run::run(&workload.read()?, &options)?, json),
            Self::Play {
                workload,
                hosts,
                me,
                options,
                json,
            } => {
                let name = rustix::system::uname();
                let me = me.unwrap_or_else(|| name.nodename().to_string_lossy().into());
                let report = play::play(&workload.read()?, &read(&hosts)?, &me, &options)?;
                return report.map_or(Ok(0), |report| print(&report, json));
            }
            Self::Check(args) => return print(&args.check()?, args.json),
            Self::Bench(options) => bench::run(&options, |name, value| println!("{name} {value}"))?,
            Self::Layout { hosts, out, kedge } => {
                let sites = Sites::parse(&read(&hosts)?)
                    .with_context(|| format!("cannot use {}", hosts.display()))?;
                operator(kedge, &out)?.lay_out(&sites, sites.nodes.len().min(3), None)?;
            }
            Self::Preload { load: args, kedge } => {
                let workload = args.workload.read()?;
                let mut load = args.load(&workload)?;
                load::admit(&workload, &operator(kedge, &args.cluster)?)?;
                step("Loaded the secrets", || load.preload())?;
            }
            Self::Load {
                load: args,
                start_at,
            } => {
                let mut load = args.load(&args.workload.read()?)?;
                step("Made the clients", || load.connect())?;
                let start =
                    start_at.map_or(record::now() + SECOND / 4, |at| u64::from(at) * SECOND);
                ensure!(
                    start > record::now(),
                    "--start-at passed before the clients were ready; name a later time"
                );
                load.start(start)?;
                step("Ran the phases", || load.wait())?;
                step("Read everything back", || load.read_back())?;
            }
            Self::Compare(options) => compare::run(&options)?,
            Self::Bare => compare::bare::run()?,
            Self::Proxy => host::proxy::run()?,
            Self::LoadWorker => load::worker::run()?,
            Self::Impostor => kedge_lab::impostor::process::run()?,
        }
        Ok(0)
    }
}

impl WorkloadArgs {
    fn read(&self) -> Result<Workload> {
        Workload::read(&self.file, &self.overrides)
    }
}

impl LoadArgs {
    fn load(&self, workload: &Workload) -> Result<Load> {
        let placement = Placement {
            cluster: &self.cluster,
            records: &self.records,
            share: self.share,
            region: self.region.as_deref(),
        };
        Load::new(workload, &placement)
    }
}

impl CheckArgs {
    fn check(&self) -> Result<Report> {
        let workload = Workload::read(&self.file, &Overrides::default())?;
        let timeline = match &self.timeline {
            Some(path) => serde_json::from_str(&read(path)?)
                .with_context(|| format!("{} is not a timeline", path.display()))?,
            None => Timeline::default(),
        };
        let reference = self
            .node
            .as_ref()
            .map(|node| Reference::from_disk(&node.join(".."), node));
        let records = |folders: &[PathBuf]| {
            let files = folders.iter().map(|folder| load::records_in(folder));
            files
                .collect::<Result<Vec<_>>>()
                .map(|files| files.concat())
        };
        let report = Checker::new(
            reference.transpose()?,
            u64::from(self.clock_error_ms) * 1000,
        )
        .read_earlier(&records(&self.earlier)?)?
        .read(&records(&self.records)?)?
        .report(&timeline, &workload.expect);
        self.out
            .as_deref()
            .map(|out| report.write(out))
            .transpose()?;
        Ok(report)
    }
}

fn operator(kedge: Option<PathBuf>, folder: &Path) -> Result<Operator> {
    Ok(Operator {
        kedge: kedge.map_or_else(|| find_program("kedge"), Ok)?,
        folder: folder.into(),
    })
}

fn read(path: &Path) -> Result<String> {
    let text =
        fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(text.trim_start_matches('\u{feff}').into())
}

fn print(report: &Report, json: bool) -> Result<u8> {
    match json {
        true => println!("{}", serde_json::to_string_pretty(report)?),
        false => println!("{report}"),
    }
    Ok(report.exit_code())
}
