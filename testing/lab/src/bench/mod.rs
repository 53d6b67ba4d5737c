//! `kedge-lab bench`: how fast a healthy cluster answers each operation, and what that costs its servers.
//!
//! The loops are closed, except the fleet's, and nothing stands between the processes. Builds are compared by this command's output, so
//! its options, operations and lines must keep their meaning.

mod arrivals;
mod fleet;
pub(crate) mod loops;
pub(crate) mod operation;
mod watches;

use std::num::{NonZeroU16, NonZeroUsize};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::ValueEnum;
use futures_util::{StreamExt, TryStreamExt, stream};
use kedge_client::{Client, Condition};

pub use self::operation::Operation;
use self::operation::{APP, Derives, Lane, SECRETS, Secrets};
use self::{
    loops::{Figures, Loops},
    operation::Shape,
};
use crate::cluster::Cluster;
use crate::host::process::raise_file_limit;
use crate::{caller::Caller, cluster::Spec};

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The operations to time [default: all but fleet].
    #[arg(long, value_name = "OP,..", value_delimiter = ',')]
    pub only: Vec<Operation>,
    /// Instead, time this many watches, idle and beside 200 writes a second.
    #[arg(long, value_name = "N", conflicts_with = "only")]
    pub watches: Option<NonZeroUsize>,
    /// Instead, time new clients, with certificates and then with logins, which replace this many of a fleet's each second.
    #[arg(long, value_name = "N", conflicts_with_all = ["only", "watches"])]
    pub arrivals: Option<NonZeroU16>,
    /// Key nodes.
    #[arg(long, value_name = "N", default_value = "3")]
    pub nodes: NonZeroUsize,
    /// Registry replicas.
    #[arg(long, value_name = "N", default_value = "3")]
    pub registries: NonZeroUsize,
    /// How long to time each operation, after a second's warming up.
    #[arg(long, value_name = "S", default_value = "5", value_parser = clap::value_parser!(u64).range(1..=3600))]
    pub seconds: u64,
    /// Clients, each with its own identity and connection [default: 256 plain ones, 24 that use the library, or a fleet of 6,000].
    #[arg(long, value_name = "N")]
    pub clients: Option<NonZeroUsize>,
    /// Requests in flight for each library client [default: 64 derives or gets, 16 puts, 2 batches or lists].
    #[arg(long, value_name = "N")]
    pub in_flight: Option<NonZeroUsize>,
    /// Secrets that each write in flight takes at random. With more than one, the nodes must compact.
    #[arg(long, value_name = "N", default_value = "1", value_parser = clap::value_parser!(u32).range(1..=1000))]
    pub own_secrets: u32,
    /// Threads for the clients.
    #[arg(long, value_name = "N", default_value = "8")]
    pub client_threads: NonZeroUsize,
    /// Threads for each server's connections.
    #[arg(long, value_name = "N", default_value = "2")]
    pub server_threads: NonZeroUsize,
    /// The executable to time [default: the `kedge` beside this one].
    #[arg(long, value_name = "FILE")]
    pub kedge: Option<PathBuf>,
}

/// A cluster that is ready to be timed.
pub(crate) struct Bench {
    pub cluster: Cluster,
    pub derives: Arc<Derives>,
    secrets: Arc<Secrets>,
    keys: Arc<Secrets>,
}

/// Calls `print` with each figure's name, such as `derive.per_cpu_s`, and its value. A wrong answer is an error.
pub fn run(options: &Options, mut print: impl FnMut(&str, f64)) -> Result<()> {
    let start = || {
        Bench::start(Spec {
            replicas: options.registries.get(),
            threads: Some(options.server_threads),
            kedge: options.kedge.clone(),
            ..Spec::new(options.nodes.get())
        })
    };
    raise_file_limit();
    let mut bench = start()?;
    let loops = Loops {
        threads: options.client_threads,
        length: Duration::from_secs(options.seconds),
        warm_up: loops::WARM_UP,
        cores: None,
    };
    if let Some(count) = options.watches {
        let figures = bench
            .cluster
            .block_on(bench.watches(count.get(), loops.length))?;
        for (figure, value) in figures {
            print(
                &format!("watches.{figure}"),
                (value * 100.0).round() / 100.0,
            );
        }
        return Ok(());
    }
    if let Some(per_s) = options.arrivals {
        let mut shape = Operation::Fleet.shape();
        shape.clients = options.clients.map_or(shape.clients, NonZeroUsize::get);
        for (figure, value) in bench.arrivals(&loops, shape, per_s.get().into())? {
            print(&figure, (value * 100.0).round() / 100.0);
        }
        return Ok(());
    }
    let mut operations = options.only.clone();
    if operations.is_empty() {
        operations.extend(Operation::value_variants());
        operations.retain(|&operation| operation != Operation::Fleet);
    }
    for operation in operations {
        let name = operation
            .to_possible_value()
            .context("an operation has a name")?;
        let usual = operation.shape();
        let in_flight = options.in_flight.filter(|_| !operation.is_plain());
        let shape = Shape {
            clients: options.clients.map_or(usual.clients, NonZeroUsize::get),
            in_flight: in_flight.map_or(usual.in_flight, NonZeroUsize::get),
            own_secrets: options.own_secrets,
            ..usual
        };
        let figures = bench.measure(&loops, operation, shape)?;
        for (figure, value) in [
            ("per_s", figures.per_s.round()),
            ("per_cpu_s", figures.per_cpu_s.round()),
            (
                "server_cores",
                (figures.server_cores * 100.0).round() / 100.0,
            ),
            ("p50_ms", figures.p50_ms),
            ("p99_ms", figures.p99_ms),
            ("refused", figures.refused as f64),
        ] {
            print(&format!("{}.{figure}", name.get_name()), value);
        }
        if operation == Operation::Fleet {
            print("fleet.cpu_us", (1e7 / figures.per_cpu_s).round() / 10.0);
            let idle = start()?.idle(shape.clients, loops.length)?;
            print("fleet.idle_files", (idle.files * 100.0).round() / 100.0);
            print("fleet.idle_bytes", idle.bytes.round());
            print("fleet.idle_cpu_us_per_s", idle.cpu_us_per_s.round());
        }
    }
    Ok(())
}

impl Bench {
    pub fn start(spec: Spec) -> Result<Self> {
        let cluster = Cluster::start(Spec {
            hostile: false,
            ..spec
        })?;
        cluster.app(APP)?;
        let reference = cluster.reference()?;
        Ok(Self {
            derives: Arc::new(Derives::new(|path, context| {
                reference.derive(APP, path, context)
            })),
            secrets: Arc::default(),
            keys: Arc::default(),
            cluster,
        })
    }

    /// Plain clients take the nodes in turn.
    pub fn measure(
        &mut self,
        loops: &Loops,
        operation: Operation,
        shape: Shape,
    ) -> Result<Figures> {
        let loaded = self.secrets.first().map(|(.., value)| value.len() as u32);
        if operation.reads() && loaded != Some(shape.value_bytes) {
            self.secrets = Arc::new(self.preload(shape)?);
        }
        if operation == Operation::Hmac && self.keys.is_empty() {
            let caller = &self.cluster.library(&self.cluster.app(APP)?)?.caller;
            self.keys = Arc::new(self.cluster.block_on(operation::make_keys(caller))?);
        }
        let (cluster, nodes) = (&self.cluster, self.cluster.nodes());
        let connect = async |client: usize| {
            let instance = cluster.instance(APP, client as u32, 0)?;
            let caller = match operation.is_plain() {
                true => cluster
                    .pinned(&instance, nodes[client % nodes.len()])?
                    .into(),
                false => Caller::Library(Client::new(cluster.access.library(&instance)?)),
            };
            if operation == Operation::Fleet {
                // So that they arrive a few at a time.
                caller.derive("first", "").await?;
            }
            let lane = |number| self.lane(operation, caller.clone(), number, shape);
            Ok(shape.lanes(client).map(lane).collect())
        };
        let mut loops = *loops;
        if operation == Operation::Fleet {
            loops.warm_up = fleet::SETTLING;
        }
        let figures = loops.measure(shape.clients, connect, || self.cpu_s());
        Ok(figures
            .with_context(|| format!("cannot time {operation:?}"))?
            .times(operation.units()))
    }

    fn lane(&self, operation: Operation, caller: Caller, number: u32, shape: Shape) -> Lane {
        Lane {
            operation,
            caller,
            derives: self.derives.clone(),
            secrets: match operation {
                Operation::Hmac => self.keys.clone(),
                _ => self.secrets.clone(),
            },
            rng: rand::SeedableRng::seed_from_u64(number.into()),
            own_keys: SECRETS + number * shape.own_secrets
                ..SECRETS + (number + 1) * shape.own_secrets,
            value_bytes: shape.value_bytes,
            writes: rand::random::<u64>() >> 1,
            written: None,
        }
    }

    /// Of every server, the registry and the authority too.
    pub fn cpu_s(&self) -> f64 {
        let servers = self.cluster.servers().into_iter();
        servers.map(|id| self.cluster[id].usage().cpu_s).sum()
    }

    fn preload(&self, shape: Shape) -> Result<Secrets> {
        let caller = &self.cluster.library(&self.cluster.app(APP)?)?.caller;
        let put = async |(name, value): (String, Vec<u8>)| {
            let written = caller.put(&name, value.clone().into(), Condition::Always);
            let version = written.await?.version;
            anyhow::Ok((name, version, value))
        };
        let at_once = ((1 << 20) / shape.value_bytes).min(256) as usize;
        let puts = stream::iter(shape.secrets()).map(put).buffered(at_once);
        let loaded = self.cluster.block_on(puts.try_collect());
        loaded.context("cannot load the secrets")
    }
}
