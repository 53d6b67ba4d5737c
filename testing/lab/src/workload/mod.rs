//! The workload file: a cluster's size, the load on it, the faults, and the figures expected.

mod faults;
mod like;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::num::{NonZeroU16, NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

pub use self::faults::{Abuse, Action, Direction, Fault, RandomFaults, Target};
use crate::record::{Micros, SECOND};
use crate::timeline::Window;
use crate::value;

/// A parsed and checked workload. `testing/workloads/harborline.toml` explains every key.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub name: String,
    #[serde(default)]
    pub seed: u64,
    pub nodes: usize,
    /// The admins order `kedge node minimum N --drop-silent` before the load.
    #[serde(default, skip_serializing)]
    pub drop_silent_above: Option<NonZeroU16>,
    #[serde(default = "default_registries")]
    pub registries: usize,
    #[serde(default, skip_serializing)]
    pub witnesses: bool,
    #[serde(default = "default_regions")]
    pub regions: Vec<String>,
    #[serde(default)]
    pub round_trip_ms: BTreeMap<String, f64>,
    /// The load's processes are not told of keys that they don't need, which an earlier release's would refuse.
    #[serde(default, skip_serializing)]
    pub toll: Option<Toll>,
    #[serde(skip)]
    pub load_program: Option<PathBuf>,
    pub apps: u32,
    #[serde(default)]
    pub app_skew: f64,
    pub clients: u32,
    /// The share of clients that use plain HTTP instead of the library.
    #[serde(default)]
    pub plain_share: f64,
    /// Further shares: plain clients that follow the manual's recipe, those behind HAProxy, and steady ones.
    #[serde(default)]
    pub recipe_share: f64,
    #[serde(default)]
    pub proxied_share: f64,
    #[serde(default, skip_serializing_if = "is_zero")]
    pub steady_share: f64,
    /// Library clients start with a token, and log in for their certificates.
    #[serde(default)]
    pub log_in: bool,
    /// A client that reconnects does so as an instance that the cluster has never seen.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub new_identities: bool,
    /// Each app has roles and shares, and with `log_in` a mapping of its own.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub platform_policy: bool,
    /// False makes each derive wait for the registry, in every app.
    #[serde(default = "default_lease_derives", skip_serializing)]
    pub lease_derives: bool,
    /// On each load machine. By default, just enough for the steady load.
    pub load_processes: Option<NonZeroU32>,
    /// Clients know only of this many key nodes, the first. By default they get seeds from among all.
    pub seed_nodes: Option<usize>,
    #[serde(default)]
    pub secrets: u64,
    #[serde(default)]
    pub value_bytes: ValueBytes,
    #[serde(rename = "phase")]
    pub phases: Vec<Phase>,
    #[serde(default, rename = "fault")]
    pub faults: Vec<Fault>,
    pub random_faults: Option<RandomFaults>,
    /// Bounds by figure name: a minimum if the name starts with `min_`, otherwise a maximum.
    #[serde(default)]
    pub expect: BTreeMap<String, f64>,
}

/// What each packet costs a server before it can read or drop it, and how many cores the servers of a kind share.
/// Without a number, they share the load's.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Toll {
    pub node_us: u16,
    pub node_cores: Option<NonZeroUsize>,
    pub replica_us: u16,
    pub replica_cores: Option<NonZeroUsize>,
    /// Takes the place of each key node's card.
    pub tunnel: Option<Tunnel>,
    /// Clients connect under the toll too, in a rush, and get no time to settle.
    pub from_the_start: bool,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tunnel {
    /// For each packet.
    pub us: u16,
    /// The most that it holds.
    pub packets: NonZeroUsize,
    /// The servers' own packets go round it. They don't shrink with a fleet, so they would fill a small model's tunnel.
    #[serde(default)]
    pub clients_only: bool,
}

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct ValueBytes {
    pub min: u32,
    pub median: u32,
    pub max: u32,
}

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Phase {
    /// With a name, its waits are also reported by themselves.
    pub name: Option<String>,
    pub seconds: f64,
    pub derive_per_s: f64,
    pub get_per_s: f64,
    pub get_previous_per_s: f64,
    pub put_per_s: f64,
    pub cas_per_s: f64,
    pub delete_per_s: f64,
    pub list_per_s: f64,
    pub reconnect_per_s: f64,
    /// Clients that come to life each second. If any phase sets it, no client is connected beforehand.
    pub start_per_s: f64,
    pub key_skew: f64,
    pub fresh_context_share: f64,
}

/// Changes to a workload's size from the command line.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Overrides {
    /// Go on with this workload's phases and faults, on the same cluster. It may be repeated.
    #[arg(long, value_name = "FILE")]
    pub then: Vec<PathBuf>,
    /// Multiply every rate, and each abuse, by this.
    #[arg(long, value_name = "F")]
    pub scale: Option<f64>,
    /// Multiply the rates of writes by this instead.
    #[arg(long, value_name = "F")]
    pub write_scale: Option<f64>,
    /// Key nodes at the start; the faults' node counts scale with it.
    #[arg(long, value_name = "N")]
    pub nodes: Option<usize>,
    /// Give the cluster witnesses, whatever the workload says.
    #[arg(long)]
    pub witnesses: bool,
    /// Secrets loaded before the first phase.
    #[arg(long, value_name = "N")]
    pub secrets: Option<u64>,
    /// Client identities.
    #[arg(long, value_name = "N")]
    pub clients: Option<u32>,
    /// Processes on each load machine, to keep up when all clients connect again at once.
    #[arg(long, value_name = "N")]
    pub load_processes: Option<NonZeroU32>,
    /// The `kedge-lab` that runs the clients, such as an earlier release's [default: this one].
    #[arg(long, value_name = "FILE")]
    pub load_program: Option<PathBuf>,
    /// Stretch or shrink the phases, and the listed faults' times, to this length.
    #[arg(long, value_name = "S")]
    pub seconds: Option<f64>,
    /// The seed of the traffic and the faults.
    #[arg(long, value_name = "N")]
    pub seed: Option<u64>,
}

/// The figures that `[expect]` may bound, in the order in which reports print them.
pub const FIGURES: [&str; 15] = [
    "min_on_time_share",
    "max_avoidable_late_share",
    "derive_p99_ms",
    "get_p99_ms",
    "put_p99_ms",
    "connect_p99_ms",
    "max_p99_over_quiet",
    "max_refused_share",
    "max_derive_refused_share",
    "max_write_outage_s",
    "max_revocation_s",
    "max_join_s",
    "max_recovery_s",
    "max_terms_ended",
    "max_nodes_stopped",
];

/// Regions are told apart by three bits of a loopback address.
pub const MAX_REGIONS: usize = 8;
/// A year: far beyond any run, and safe to turn into a `Duration`.
const MAX_SECONDS: f64 = 365.0 * 86_400.0;

impl Workload {
    pub fn read(path: &Path, overrides: &Overrides) -> Result<Self> {
        like::read(path)
            .and_then(|text| Self::parse(&text))
            .and_then(|workload| workload.resized(overrides))
            .with_context(|| {
                let path = path.display();
                format!(
                    "{path} is not a valid workload (testing/workloads/harborline.toml explains each key)"
                )
            })
    }

    pub fn parse(text: &str) -> Result<Self> {
        let workload: Self = toml::from_str(text.trim_start_matches('\u{feff}'))?;
        workload.validate()?;
        Ok(workload)
    }

    pub fn resized(mut self, overrides: &Overrides) -> Result<Self> {
        for path in &overrides.then {
            let (next, from) = (Self::read(path, &Overrides::default())?, self.seconds());
            self.phases.extend(next.phases);
            self.faults.extend(next.faults.into_iter().map(|it| Fault {
                at_s: from + it.at_s,
                ..it
            }));
        }
        let scale = overrides.scale.unwrap_or(1.0);
        ensure!(scale.is_finite() && scale > 0.0, "--scale must be above 0");
        let write_scale = overrides.write_scale.unwrap_or(scale);
        within("--write-scale", write_scale, f64::MAX)?;
        for phase in &mut self.phases {
            let writes = [phase.put_per_s, phase.cas_per_s, phase.delete_per_s];
            phase
                .rates_mut()
                .into_iter()
                .for_each(|rate| *rate *= scale);
            [phase.put_per_s, phase.cas_per_s, phase.delete_per_s] =
                writes.map(|rate| rate * write_scale);
        }
        for amount in self.faults.iter_mut().flat_map(|fault| &mut fault.amount) {
            *amount = (*amount as f64 * scale).ceil() as usize;
        }
        if let Some(nodes) = overrides.nodes {
            let ratio = nodes as f64 / self.nodes as f64;
            for fault in &mut self.faults {
                if let Target::Nodes(count) = &mut fault.target {
                    *count = ((*count as f64 * ratio).round() as usize).max(1);
                }
            }
            self.nodes = nodes;
        }
        if let Some(seconds) = overrides.seconds {
            let ratio = seconds / self.seconds();
            self.phases
                .iter_mut()
                .for_each(|phase| phase.seconds *= ratio);
            for fault in &mut self.faults {
                fault.at_s *= ratio;
                fault.for_s = fault.for_s.map(|lasts| lasts * ratio);
            }
        }
        self.witnesses |= overrides.witnesses;
        self.secrets = overrides.secrets.unwrap_or(self.secrets);
        self.clients = overrides.clients.unwrap_or(self.clients);
        self.load_processes = overrides.load_processes.or(self.load_processes);
        self.load_program = overrides.load_program.clone();
        self.seed = overrides.seed.unwrap_or(self.seed);
        self.validate()?;
        Ok(self)
    }

    pub fn seconds(&self) -> f64 {
        self.phases.iter().map(|phase| phase.seconds).sum()
    }

    /// The highest total rate of any phase.
    pub fn peak_per_s(&self) -> f64 {
        let total = |mut phase: Phase| phase.rates_mut().map(|rate| *rate).iter().sum();
        self.phases.iter().cloned().map(total).fold(0.0, f64::max)
    }

    /// The named phases of a run that began at `start`.
    pub fn windows(&self, start: Micros) -> Vec<Window> {
        let mut to = start;
        let window = |phase: &Phase| {
            let from = to;
            to += (phase.seconds * SECOND as f64) as Micros;
            let what = phase.name.clone()?;
            Some(Window { what, from, to })
        };
        self.phases.iter().filter_map(window).collect()
    }

    pub fn starts_cold(&self) -> bool {
        self.phases.iter().any(|phase| phase.start_per_s > 0.0)
    }

    /// Round trips in milliseconds between regions, by their positions in `regions`.
    pub fn round_trips(&self) -> Result<Vec<Vec<f64>>> {
        let mut matrix = vec![vec![0.0; self.regions.len()]; self.regions.len()];
        for (pair, &ms) in &self.round_trip_ms {
            let Some((a, b)) = pair.split_once('/') else {
                bail!("round_trip_ms key {pair:?} must be two regions with a / between them");
            };
            ensure!(
                (0.0..=60_000.0).contains(&ms),
                "round_trip_ms {pair:?} must be 0 to 60000"
            );
            let (a, b) = (self.region_index(a)?, self.region_index(b)?);
            matrix[a][b] = ms;
            matrix[b][a] = ms;
        }
        Ok(matrix)
    }

    pub fn region_index(&self, name: &str) -> Result<usize> {
        let position = self.regions.iter().position(|region| region == name);
        position.with_context(|| format!("{name:?} is not one of the regions {:?}", self.regions))
    }

    fn validate(&self) -> Result<()> {
        ensure!(
            self.nodes > 0 && self.apps > 0,
            "nodes and apps must be at least 1"
        );
        ensure!(
            self.clients > 0 && self.registries > 0,
            "clients and registries must be at least 1"
        );
        ensure!(
            self.secrets <= u64::from(u32::MAX),
            "secrets must be at most {}",
            u32::MAX
        );
        ensure!(
            (1..=MAX_REGIONS).contains(&self.regions.len()),
            "name 1 to {MAX_REGIONS} regions"
        );
        for (index, region) in self.regions.iter().enumerate() {
            ensure!(
                self.region_index(region)? == index,
                "the region {region:?} is named twice"
            );
        }
        self.round_trips()?;
        let seeds = self.seed_nodes.unwrap_or(self.nodes);
        ensure!(
            (1..=self.nodes).contains(&seeds),
            "seed_nodes must be 1 to nodes"
        );
        within("app_skew", self.app_skew, 10.0)?;
        within("plain_share", self.plain_share, 1.0)?;
        let mut left = 1.0 + f64::EPSILON - self.plain_share;
        for (name, share) in [
            ("recipe_share", self.recipe_share),
            ("proxied_share", self.proxied_share),
            ("steady_share", self.steady_share),
        ] {
            within(name, share, left)?;
            left -= share;
        }
        let ValueBytes { min, median, max } = self.value_bytes;
        ensure!(
            value::MIN_BYTES <= min && min <= median && median <= max && max <= value::MAX_BYTES,
            "value_bytes needs {} <= min <= median <= max <= {}",
            value::MIN_BYTES,
            value::MAX_BYTES
        );
        ensure!(!self.phases.is_empty(), "add at least one [[phase]]");
        for (index, phase) in self.phases.iter().enumerate() {
            phase
                .validate()
                .with_context(|| format!("in phase {}", index + 1))?;
        }
        for (index, fault) in self.faults.iter().enumerate() {
            self.validate_fault(fault)
                .with_context(|| format!("in fault {}", index + 1))?;
        }
        if let Some(random) = &self.random_faults {
            let usable = |seconds| (1.0..=MAX_SECONDS).contains(&seconds);
            let both = usable(random.mean_gap_s) && usable(random.max_for_s);
            ensure!(both, "mean_gap_s and max_for_s must be at least 1");
        }
        for (name, &bound) in &self.expect {
            ensure!(
                FIGURES.contains(&name.as_str()),
                "[expect] has no {name:?}; use one of {FIGURES:?}"
            );
            within(name, bound, f64::MAX)?;
        }
        Ok(())
    }

    fn validate_fault(&self, fault: &Fault) -> Result<()> {
        within("at_s", fault.at_s, self.seconds())?;
        within("for_s", fault.for_s.unwrap_or(0.0), MAX_SECONDS)?;
        match (&fault.target, fault.action) {
            (Target::Nodes(_), _) => {}
            (_, Action::Add) => bail!("add needs the target \"nodes:N\""),
            (
                Target::Registry(_)
                | Target::Replica(_)
                | Target::RegistryLeader
                | Target::Everything,
                Action::Revoke | Action::Remove | Action::Abuse,
            ) => {
                bail!("only key nodes can be revoked, removed or abused")
            }
            (Target::Registry(count), _) => {
                ensure!(
                    *count <= self.registries,
                    "the registry has {} replicas",
                    self.registries
                )
            }
            (&Target::Replica(number), _) => {
                ensure!(
                    number < self.registries,
                    "the registry has {} replicas",
                    self.registries
                )
            }
            (Target::Seeds, _) => ensure!(
                self.seed_nodes.is_some(),
                "the target seeds needs seed_nodes"
            ),
            (Target::Region(name) | Target::NodesIn(name), _) => _ = self.region_index(name)?,
            _ => {}
        }
        ensure!(
            fault.action.is_partition() || !fault.nodes_only,
            "nodes_only is for partitions"
        );
        ensure!(
            fault.action == Action::PartitionOneWay || fault.loses.is_none(),
            "loses is for partition_one_way"
        );
        let is_abuse = fault.action == Action::Abuse;
        let has = [fault.with.is_some(), fault.amount.is_some()];
        ensure!(
            has == [is_abuse; 2],
            "an abuse, and nothing else, needs `with` and `amount`"
        );
        ensure!(
            fault.with != Some(Abuse::PolicyChanges) || self.platform_policy,
            "policy_changes needs platform_policy"
        );
        let permanent = matches!(
            fault.action,
            Action::Add | Action::Revoke | Action::Remove | Action::RaiseFormat
        );
        ensure!(
            !(permanent && fault.for_s.is_some()),
            "{} cannot be undone; remove for_s",
            fault.action
        );
        Ok(())
    }
}

impl Phase {
    fn rates_mut(&mut self) -> [&mut f64; 9] {
        [
            &mut self.derive_per_s,
            &mut self.get_per_s,
            &mut self.get_previous_per_s,
            &mut self.put_per_s,
            &mut self.cas_per_s,
            &mut self.delete_per_s,
            &mut self.list_per_s,
            &mut self.reconnect_per_s,
            &mut self.start_per_s,
        ]
    }

    fn validate(&self) -> Result<()> {
        ensure!(self.seconds > 0.0, "seconds must be above 0");
        within("seconds", self.seconds, MAX_SECONDS)?;
        for rate in self.clone().rates_mut() {
            within("every rate", *rate, 1e8)?;
        }
        within("key_skew", self.key_skew, 10.0)?;
        within("fresh_context_share", self.fresh_context_share, 1.0)
    }
}

/// An earlier release's load refuses a field that it does not know.
fn is_zero(share: &f64) -> bool {
    *share == 0.0
}

fn within(name: &str, value: f64, max: f64) -> Result<()> {
    ensure!(value >= 0.0, "{name} must be 0 or more, not {value}");
    ensure!(value <= max, "{name} must be at most {max}, not {value}");
    Ok(())
}

fn default_lease_derives() -> bool {
    true
}

fn default_registries() -> usize {
    5
}

fn default_regions() -> Vec<String> {
    vec!["local".into()]
}

impl Default for ValueBytes {
    fn default() -> Self {
        Self {
            min: 1000,
            median: 1000,
            max: 1000,
        }
    }
}
