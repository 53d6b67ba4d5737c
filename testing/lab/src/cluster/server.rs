//! One server process, and the host around it.

use std::fmt;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rustix::process::Signal;
use rustix::thread::CpuSet;

use super::{Machine, spec::Spec};
use crate::host::disk;
use crate::host::network::Rule;
use crate::host::process::{Footprint, Group, Helper, Process, Usage, find_program};
use crate::host::proxy::{self, Links};
use crate::host::shim::Shim;
use crate::layout::{CONFIG, KeyNode};

/// Names a server by its kind and number. Those of a kind take the regions in turn.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize,
)]
pub enum Id {
    Authority(usize),
    Replica(usize),
    Node(usize),
    /// A second boot of another server: see [`super::Cluster::boot_clone`].
    Clone(usize),
    Witness(usize),
}

pub struct Server {
    pub id: Id,
    pub ip: Ipv4Addr,
    /// A position in [`Spec::regions`].
    pub region: usize,
    /// Holds its configuration, its credential, `data` and `server.log`.
    pub folder: PathBuf,
    /// The executable that the next start uses.
    pub kedge: PathBuf,
    /// For a key node, or a clone of one.
    pub node: Option<KeyNode>,
    pub revoked: bool,
    /// False if it is on another machine, whose lab starts it.
    pub is_here: bool,
    pub(super) port: u16,
    /// Whether an impostor has taken its place.
    pub(super) usurped: bool,
    /// The word after `kedge serve`.
    pub(super) role: &'static str,
    pub(super) crashes: Vec<String>,
    group: Arc<Group>,
    process: Option<Process>,
    cores: OnceLock<CpuSet>,
    past: Usage,
    shim: Option<Shim>,
    proxy: Option<Helper>,
}

pub(super) struct Place {
    pub id: Id,
    pub role: &'static str,
    pub ip: Ipv4Addr,
    pub port: u16,
    pub is_here: bool,
    pub region: usize,
    pub folder: PathBuf,
    pub node: Option<KeyNode>,
}

/// What others dial. Every server has an IP address of its own, so all use the same ports.
pub(super) const PORT: u16 = 7200;
/// Behind a proxy, the server really listens this far below the port that others dial.
pub(super) const HIDDEN_OFFSET: u16 = 100;
const LOG_LINES_SHOWN: usize = 8;

impl Server {
    pub(super) fn new(
        place: Place,
        spec: &Spec,
        machine: Option<&Machine>,
        kedge: &Path,
        group: &Arc<Group>,
    ) -> Result<Self> {
        let Place {
            id,
            role,
            ip,
            port,
            is_here,
            region,
            folder,
            node,
        } = place;
        let mut server = Self {
            id,
            ip,
            port,
            is_here,
            region,
            folder,
            node,
            role,
            kedge: kedge.into(),
            revoked: false,
            usurped: false,
            crashes: Vec::new(),
            group: group.clone(),
            process: None,
            cores: OnceLock::new(),
            past: Usage::default(),
            shim: None,
            proxy: None,
        };
        if !is_here {
            return Ok(server);
        }
        server.configure(spec, machine.is_none())?;
        if spec.hostile || spec.shim {
            server.shim = Some(Shim::new(&server.folder, spec.power_loss)?);
        }
        if spec.hostile {
            let mut proxy =
                group.spawn_helper(Command::new(find_program("kedge-lab")?).arg("proxy"))?;
            proxy.tell(&proxy::Setup {
                host: ip,
                ports: [port, server.peer_port()]
                    .map(|port| (port, port - HIDDEN_OFFSET))
                    .into(),
                round_trip_ms: spec.round_trip_ms.clone(),
                seed: spec.seed ^ u64::from(ip.to_bits() & 0xffff),
            })?;
            proxy.hear::<Links>()?;
            server.proxy = Some(proxy);
        }
        Ok(server)
    }

    /// Does nothing if it is running.
    pub fn start(&mut self) -> Result<()> {
        if self.is_running() || !self.is_here {
            return Ok(());
        }
        self.kill();
        let log = File::options()
            .create(true)
            .append(true)
            .open(self.log_path())?;
        let mut command = Command::new(&self.kedge);
        command.args(["serve", self.role]).arg(self.config());
        command
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log);
        if let Some(shim) = &self.shim {
            shim.preload(&mut command);
        }
        self.process = Some(self.group.spawn(&mut command)?);
        if let Some(&cores) = self.cores.get() {
            self.confine(cores);
        }
        Ok(())
    }

    /// It runs only on these cores from now on, also after a restart. Only the first call chooses them.
    pub(crate) fn confine(&self, cores: CpuSet) {
        let cores = self.cores.get_or_init(|| cores);
        self.process.iter().for_each(|it| it.confine(cores));
    }

    /// SIGKILL. It is dead when this returns.
    pub fn kill(&mut self) {
        self.past = self.usage();
        let Some(process) = self.process.take() else {
            return;
        };
        let ended_itself = process.has_ended();
        // An error exit is how a server gives up. A signal, or Rust's code for a panic, is a bug.
        if let Ok(status) = process.end()
            && ended_itself
            && matches!(status.code(), None | Some(101))
        {
            self.crashes.push(format!(
                "{} crashed ({status}):\n{}",
                self.id,
                self.log_tail()
            ));
        }
    }

    /// SIGTERM, and waits until it has ended.
    pub fn stop(&mut self) -> Result<()> {
        self.resume();
        // Any sooner, the signal would kill a starting server, which could not be told from a crash.
        let can_stop = |it: &Process| it.catches(Signal::TERM) || it.has_ended();
        crate::wait::until(&format!("{} handles SIGTERM", self.id), || {
            self.process.iter().all(can_stop)
        })?;
        self.process
            .iter()
            .for_each(|process| process.signal(Signal::TERM));
        crate::wait::until(&format!("{} stops", self.id), || !self.is_running())?;
        self.kill();
        Ok(())
    }

    pub fn restart(&mut self) -> Result<()> {
        self.kill();
        self.start()
    }

    /// Kills it and drops what it had not synced. Needs [`Spec::power_loss`].
    pub fn cut_power(&mut self) -> Result<()> {
        self.kill();
        let data = self.data();
        self.shim().lose_unsynced(&data)
    }

    pub fn pause(&mut self) {
        self.process.iter_mut().for_each(Process::pause);
    }

    pub fn slow(&mut self, factor: u32) {
        self.process
            .iter_mut()
            .for_each(|process| process.slow(factor));
    }

    /// Ends a pause or a slowdown.
    pub fn resume(&mut self) {
        self.process.iter_mut().for_each(Process::resume);
    }

    pub fn is_running(&self) -> bool {
        self.process
            .as_ref()
            .is_some_and(|process| !process.has_ended())
    }

    /// Its clocks, and whether its disk is full. Panics without [`Spec::hostile`] or [`Spec::shim`].
    pub fn shim(&mut self) -> &mut Shim {
        self.shim.as_mut().expect("the cluster has hostile hosts")
    }

    /// Keeps a copy of its disk under a name, as a crash would leave it, and returns the copy's path.
    pub fn save_disk(&mut self, name: &str) -> Result<PathBuf> {
        let was_paused = self.process.as_ref().is_some_and(Process::is_paused);
        self.pause();
        let saved = disk::restore(&self.data(), &self.saved_disk(name));
        if !was_paused {
            self.resume();
        }
        saved.map(|()| self.saved_disk(name))
    }

    pub fn saved_disk(&self, name: &str) -> PathBuf {
        self.folder.join("saved").join(name)
    }

    /// Puts back what [`Server::save_disk`] kept. Kill the server first, unless it is to happen under it.
    pub fn restore_disk(&mut self, name: &str) -> Result<()> {
        let saved = self.saved_disk(name);
        self.tamper_disk(|data| disk::restore(&saved, data))
    }

    /// The same for a dead server, in no time, but the copy is used up.
    pub fn take_disk(&mut self, name: &str) -> Result<()> {
        let (saved, aside) = (self.saved_disk(name), self.saved_disk("replaced"));
        // A node that was added later had an empty disk then.
        fs::create_dir_all(&saved)?;
        self.tamper_disk(|data| Ok(fs::rename(data, aside).and_then(|()| fs::rename(saved, data))?))
    }

    /// Changes its data directory, for example with [`disk::wipe`].
    pub fn tamper_disk(&mut self, change: impl FnOnce(&Path) -> Result<()>) -> Result<()> {
        change(&self.data())?;
        // A hostile host also removes the note by which a replica would notice.
        for entry in fs::read_dir(&self.folder)? {
            let entry = entry?;
            if entry.file_name().to_string_lossy().starts_with("reached-") {
                fs::remove_file(entry.path())?;
            }
        }
        self.shim.as_ref().map_or(Ok(()), Shim::forget_writes)
    }

    /// Succeeds if `/readyz` does. The error says why it refuses.
    pub fn ready(&self) -> Result<()> {
        ensure!(
            self.is_running(),
            "{} is not running:\n{}",
            self.id,
            self.log_tail()
        );
        self.page("/readyz").map(drop)
    }

    /// The sum of the Prometheus samples whose lines start with `prefix`, such as `name{label="value"`.
    pub fn metric(&self, prefix: &str) -> Result<f64> {
        let page = self.page("/metrics")?;
        let samples = page.lines().filter(|line| line.starts_with(prefix));
        let values = samples.filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok());
        values
            .reduce(|a, b| a + b)
            .with_context(|| format!("{} has no metric {prefix}", self.id))
    }

    /// A page of its metrics port, which no network fault touches.
    pub fn page(&self, path: &str) -> Result<String> {
        let fetch = || {
            let patience = Duration::from_secs(2);
            let mut stream =
                TcpStream::connect_timeout(&(self.ip, self.metrics_port()).into(), patience)?;
            stream.set_read_timeout(Some(patience))?;
            stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes())?;
            let mut response = String::new();
            stream.read_to_string(&mut response)?;
            match response.split_once("\r\n\r\n") {
                Some((head, body)) if head.split(' ').nth(1) == Some("200") => Ok(body.to_owned()),
                Some((_, body)) => bail!("{}", body.trim()),
                None => bail!("the answer is not HTTP"),
            }
        };
        fetch().with_context(|| format!("{path} of {}", self.id))
    }

    /// What other servers dial.
    pub fn peer_address(&self) -> String {
        let port = if self.node.is_some() {
            self.peer_port()
        } else {
            self.port
        };
        format!("{}:{port}", self.ip)
    }

    pub fn config(&self) -> PathBuf {
        self.folder.join(CONFIG)
    }

    pub fn data(&self) -> PathBuf {
        self.folder.join("data")
    }

    /// All that it has printed, over all its boots.
    pub fn log(&self) -> String {
        String::from_utf8_lossy(&fs::read(self.log_path()).unwrap_or_default()).into()
    }

    /// Over all its boots.
    pub fn usage(&self) -> Usage {
        let now = self
            .process
            .as_ref()
            .map(Process::usage)
            .unwrap_or_default();
        Usage {
            cpu_s: self.past.cpu_s + now.cpu_s,
            peak_resident_bytes: self.past.peak_resident_bytes.max(now.peak_resident_bytes),
        }
    }

    pub fn footprint(&self) -> Footprint {
        self.process.iter().map(Process::footprint).sum()
    }

    /// The CPU time of its host's proxy so far.
    pub fn proxy_cpu_s(&self) -> f64 {
        self.proxy
            .as_ref()
            .map_or(0.0, |proxy| proxy.process.usage().cpu_s)
    }

    pub(super) fn log_tail(&self) -> String {
        let log = self.log();
        let lines: Vec<_> = log.lines().collect();
        // A panic says more than the end of its backtrace.
        let panic = lines.iter().rposition(|line| line.contains("panicked at"));
        let first = panic.unwrap_or(lines.len().saturating_sub(LOG_LINES_SHOWN));
        lines[first..lines.len().min(first + LOG_LINES_SHOWN)].join("\n")
    }

    /// Gives its proxy those of the rules that concern it, and returns what the proxy has counted.
    pub(super) fn apply_rules<'a>(
        &mut self,
        rules: impl Iterator<Item = &'a Rule>,
    ) -> Result<Links> {
        let Some(proxy) = &mut self.proxy else {
            return Ok(Links::new());
        };
        let own = rules.filter(|rule| rule.from.contains(&self.ip) || rule.to.contains(&self.ip));
        proxy.tell(&own.collect::<Vec<_>>())?;
        proxy.hear()
    }

    fn log_path(&self) -> PathBuf {
        self.folder.join("server.log")
    }

    pub(crate) fn metrics_port(&self) -> u16 {
        self.port + 1
    }

    pub(super) fn peer_port(&self) -> u16 {
        self.port + 2
    }
}

/// The name of its folder.
impl fmt::Display for Id {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Authority(number) => write!(f, "authority-{number}"),
            Self::Replica(number) => write!(f, "registry-{number}"),
            Self::Node(number) => write!(f, "node-{number}"),
            Self::Clone(number) => write!(f, "clone-{number}"),
            Self::Witness(number) => write!(f, "witness-{number}"),
        }
    }
}
