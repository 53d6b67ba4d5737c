//! `kedge-lab play`: one machine's part in a workload on many. The same command runs on each.
//!
//! Every machine works out the whole plan from the workload and its seed, and does what falls to it.

mod board;
mod hosts;
mod usage;

use std::fs::{self, File};
use std::io::Write;
use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, ensure};

use self::board::{Board, Seat};
use self::hosts::{Cast, host};
use crate::check::{Checker, Report};
use crate::clock::{self, Gauge};
use crate::cluster::{Cluster, Id, Machine};
use crate::faults::{self, Injector, Strike};
use crate::layout::resolve;
use crate::load::{self, Load, Placement};
use crate::record::{Micros, SECOND};
use crate::reference::{self, Reference};
use crate::run::{self, step};
use crate::timeline::Timeline;
use crate::workload::{Action, Workload};

struct Player<'a> {
    workload: &'a Workload,
    options: &'a run::Options,
    strikes: Vec<Strike>,
    cast: Cast,
    me: &'a str,
    out: PathBuf,
}

/// The folders under `--out`: the cluster's files, this machine's results, on the check every machine's, and the
/// names of the witnesses that run here.
const CLUSTER: &str = "cluster";
const RESULTS: &str = "results";
const MACHINES: &str = "machines";
const WITNESSES: &str = "witnesses";
const TIMELINE: &str = "timeline.json";
const MASTER_SECRET: &str = "master-secret";
/// From the last machine's being ready to the first phase.
const COUNTDOWN: Micros = 2 * SECOND;

/// Only the checking machine gets the report.
pub fn play(
    workload: &Workload,
    hosts: &str,
    me: &str,
    options: &run::Options,
) -> Result<Option<Report>> {
    ensure!(
        workload.toll.is_none(),
        "a [toll] works only with `kedge-lab run`"
    );
    let strikes = faults::plan(workload);
    for Strike { fault, .. } in &strikes {
        use Action::*;
        let needs_one_machine = matches!(
            fault.action,
            Clone | SwapDisk | SwapLiveDisk | TamperNetwork | RedirectNetwork
        );
        ensure!(
            !needs_one_machine,
            "{} works only with `kedge-lab run`",
            fault.action
        );
    }
    let cast = Cast::new(hosts, workload, faults::added_nodes(&strikes))
        .context("cannot use the list of hosts")?;
    if !cast.machines().contains(me) {
        eprintln!("The list of hosts gives {me} no part in this workload.");
        return Ok(None);
    }
    let out = std::path::absolute(options.out.as_ref().context("play needs --out")?)?;
    fs::create_dir(&out)
        .with_context(|| format!("cannot make the new folder {}", out.display()))?;
    let player = Player {
        workload,
        options,
        strikes,
        cast,
        me,
        out,
    };

    let play = blake3::hash(&serde_json::to_vec(&(workload, hosts))?).to_string();
    let board = resolve(&player.cast.check.address)?;
    if player.checks() {
        let anywhere = (Ipv4Addr::UNSPECIFIED, board.port());
        let taken = || format!("cannot listen on port {}", board.port());
        clock::tell_time(UdpSocket::bind(anywhere).with_context(taken)?);
        let machines = player.cast.machines().into_iter().map(Into::into).collect();
        let folders = [CLUSTER, MACHINES].map(|name| player.out.join(name));
        Board::open(
            TcpListener::bind(anywhere).with_context(taken)?,
            &play,
            machines,
            folders,
        );
    }
    let mut seat = Seat::take(board.into(), me, &play)?;
    let gauge = Gauge::start(board.into(), player.round_trip_to_check()?)?;
    player
        .act(&mut seat, &gauge)
        .inspect_err(|error| seat.fail(error))?;
    player
        .checks()
        .then(|| step("Checked the records", || player.check()))
        .transpose()
}

impl Player<'_> {
    fn checks(&self) -> bool {
        host(&self.cast.check) == self.me
    }

    fn abuses(&self) -> bool {
        host(self.cast.abuse.as_ref().unwrap_or(&self.cast.check)) == self.me
    }

    fn round_trip_to_check(&self) -> Result<Micros> {
        let own = self.workload.region_index(self.cast.region_of(self.me))?;
        let theirs = self.workload.region_index(&self.cast.check.region)?;
        Ok((self.workload.round_trips()?[own][theirs] * 1000.0) as Micros)
    }

    fn act(&self, seat: &mut Seat, gauge: &Gauge) -> Result<()> {
        let (workload, results) = (self.workload, &self.out.join(RESULTS));
        fs::create_dir(results)?;
        let mut cluster = step("Started the cluster", || self.boot(seat))?;
        let mut load = self.load()?;
        step("Loaded the secrets", || {
            (load.iter_mut()).try_for_each(|load| self.timed("preload", || load.preload()))?;
            seat.meet()
        })?;
        if cluster[Id::Node(0)].is_here {
            let secret = reference::master_secret(cluster.folder(), &cluster[Id::Node(0)].folder)?;
            fs::write(results.join(MASTER_SECRET), secret.expose())?;
        }
        let has_faults = self.checks() || self.abuses() || self.cast.has_servers(self.me);
        let strikes = if has_faults {
            self.strikes.clone()
        } else {
            Vec::new()
        };
        let mut injector = Injector::new(&mut cluster, strikes)?.in_accord(seat.share()?);
        seat.meet()?;
        (load.iter_mut()).try_for_each(|load| self.timed("connect", || load.connect()))?;
        let common_start = (seat.meet()? + COUNTDOWN).next_multiple_of(SECOND);
        let start = gauge.offsets()?.to_own(common_start);

        eprintln!(
            "Running for {} s from {}.",
            workload.seconds(),
            common_start / SECOND
        );
        usage::watch(&results.join("usage.csv"), start, workload.seconds())?;
        load.iter_mut().try_for_each(|load| load.start(start))?;
        injector.run(start, workload.seconds())?;
        load.iter_mut().try_for_each(Load::wait)?;
        seat.meet()?;
        let mut timeline = injector.finish()?;
        seat.meet()?;
        load.iter_mut()
            .for_each(|load| run::read_back(load, &mut timeline));
        seat.meet()?;

        let (mut timeline, offsets) = (cluster.observe(timeline)?, gauge.offsets()?);
        timeline
            .times_mut()
            .for_each(|time| *time = offsets.to_common(*time));
        (timeline.start, timeline.windows) = (Some(common_start), workload.windows(common_start));
        fs::write(results.join(TIMELINE), serde_json::to_vec(&timeline)?)?;
        fs::write(results.join(clock::FILE), serde_json::to_vec(&offsets)?)?;
        for id in cluster.here(&cluster.servers()) {
            fs::write(results.join(format!("{id}.log")), cluster[id].log())?;
            let metrics = cluster[id].page("/metrics").unwrap_or_default();
            fs::write(results.join(format!("{id}.metrics")), metrics)?;
        }
        step("Handed in the results", || {
            seat.hand_in(results)?;
            seat.meet().map(drop)
        })
    }

    /// Notes how long this machine's own part of a step took, without its wait for the others.
    fn timed(&self, step: &str, work: impl FnOnce() -> Result<()>) -> Result<()> {
        let began = Instant::now();
        work()?;
        let path = self.out.join(RESULTS).join("steps.csv");
        let mut file = File::options().create(true).append(true).open(path)?;
        Ok(writeln!(
            file,
            "{step},{:.2}",
            began.elapsed().as_secs_f64()
        )?)
    }

    /// Returns once every key node serves, and the apps exist.
    fn boot(&self, seat: &mut Seat) -> Result<Cluster> {
        let spec = crate::cluster::Spec {
            hostile: false,
            folder: Some(self.out.join(CLUSTER)),
            ..self.options.spec(self.workload, &self.strikes)?
        };
        if self.checks() {
            Cluster::lay_out_for(&spec, &self.cast.sites)?;
        }
        seat.meet()?;
        if !self.checks() {
            seat.fetch(&self.out.join(CLUSTER))?;
        }
        let machine = Machine {
            host: self.me.into(),
            gives_orders: self.checks(),
            abuses: self.abuses(),
            needs_routes: self.strikes.iter().any(|it| it.fault.action.is_partition()),
        };
        let mut cluster = Cluster::join(spec, &self.cast.sites, machine)?;
        seat.meet()?;
        cluster.start_servers(&cluster.servers())?;
        if self.checks() {
            cluster.create_probe_app()?;
            load::admit(self.workload, &cluster.operator)?;
        }
        seat.meet()?;
        cluster.wait_serving(&cluster.here(&cluster.nodes()))?;
        seat.meet()?;
        self.name_witnesses(seat, &cluster)?;
        Ok(cluster)
    }

    /// A witness draws its id on its own machine, which hands that in for the admin.
    fn name_witnesses(&self, seat: &mut Seat, cluster: &Cluster) -> Result<()> {
        let witnesses = (0..).map(Id::Witness).zip(&self.cast.sites.witnesses);
        let folder = self.out.join(WITNESSES);
        fs::create_dir(&folder)?;
        for (id, site) in witnesses.clone().filter(|&(id, _)| cluster[id].is_here) {
            fs::write(folder.join(id.to_string()), cluster.witness_name(id, site)?)?;
        }
        seat.hand_in(&folder)?;
        seat.meet()?;
        if self.checks() && self.workload.witnesses {
            let machines = self.out.join(MACHINES);
            let read = |(id, site): (Id, _)| {
                fs::read_to_string(machines.join(host(site)).join(id.to_string()))
            };
            let names = witnesses.map(read).collect::<Result<Vec<_>, _>>()?;
            cluster.operator.name_witnesses(&names)?;
        }
        seat.meet().map(drop)
    }

    fn load(&self) -> Result<Option<Load>> {
        let start = |(share, region)| {
            let placement = Placement {
                cluster: &self.out.join(CLUSTER),
                records: &self.out.join(RESULTS),
                share,
                region: Some(region),
            };
            Load::new(self.workload, &placement)
        };
        self.cast.load_of(self.me).map(start).transpose()
    }

    fn check(&self) -> Result<Report> {
        let machines = &self.out.join(MACHINES);
        let mut timeline = timeline_in(&machines.join(self.me))?;
        for machine in self.cast.machines().into_iter().filter(|&it| it != self.me) {
            timeline.merge(timeline_in(&machines.join(machine))?);
        }
        fs::write(
            self.out.join(TIMELINE),
            serde_json::to_vec_pretty(&timeline)?,
        )?;
        let secret = machines
            .join(host(&self.cast.sites.nodes[0]))
            .join(MASTER_SECRET);
        let report = Checker::new(Some(Reference::new(&fs::read(secret)?)), 0)
            .read(&load::records_in(machines)?)?
            .report(&timeline, &self.workload.expect);
        report.write(&self.out)?;
        Ok(report)
    }
}

fn timeline_in(folder: &Path) -> Result<Timeline> {
    Ok(serde_json::from_slice(&fs::read(folder.join(TIMELINE))?)?)
}
