//! `kedge-lab bench`: how fast a healthy cluster answers each operation, and what that costs its servers.
//!
//! The loops are closed, and nothing stands between the processes. Builds are compared by this command's output, so
//! its options, operations and lines must keep their meaning.

mod operation;

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use futures_util::{StreamExt, TryStreamExt, stream};
use kedge_client::{Client, Condition, Config};
use tokio::task::JoinSet;

pub use self::operation::Operation;
use self::operation::{APP, Expected, Lane, SECRETS, VALUE_BYTES};
use crate::caller::{Caller, Plain};
use crate::check::{DEADLINE, Tally};
use crate::cluster::{Cluster, Spec};
use crate::value;

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The operations to time [default: all].
    #[arg(long, value_name = "OP,..", value_delimiter = ',')]
    pub only: Vec<Operation>,
    /// Key nodes.
    #[arg(long, value_name = "N", default_value = "3")]
    pub nodes: NonZeroUsize,
    /// Registry replicas.
    #[arg(long, value_name = "N", default_value = "3")]
    pub registries: NonZeroUsize,
    /// How long to time each operation, after a second's warming up.
    #[arg(long, value_name = "S", default_value = "5", value_parser = clap::value_parser!(u64).range(1..=3600))]
    pub seconds: u64,
    /// Clients, each with its own identity and connection [default: 256 plain ones, or 24 that use the library].
    #[arg(long, value_name = "N")]
    pub clients: Option<NonZeroUsize>,
    /// Requests in flight for each library client [default: 64 derives or gets, 16 puts, 2 batches or lists].
    #[arg(long, value_name = "N")]
    pub in_flight: Option<NonZeroUsize>,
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

struct Bench<'a> {
    cluster: Cluster,
    options: &'a Options,
    expected: Arc<Expected>,
}

/// A client that is not yet tied to a thread.
enum Unstarted {
    Library(Config),
    Plain(Plain),
}

const WARM_UP: Duration = Duration::from_secs(1);
const PLAIN_CLIENTS: usize = 256;
const LIBRARY_CLIENTS: usize = 24;

/// Calls `print` with each figure's name, such as `derive.per_cpu_s`, and its value. A wrong answer is an error.
pub fn run(options: &Options, mut print: impl FnMut(&str, f64)) -> Result<()> {
    let cluster = Cluster::start(Spec {
        replicas: options.registries.get(),
        hostile: false,
        threads: Some(options.server_threads),
        kedge: options.kedge.clone(),
        ..Spec::new(options.nodes.get())
    })?;
    let expected = Arc::new(Expected::new(&cluster.reference()?, preload(&cluster)?));
    let bench = Bench {
        cluster,
        options,
        expected,
    };
    let operations = if options.only.is_empty() {
        Operation::value_variants()
    } else {
        &options.only
    };
    for &operation in operations {
        let name = operation
            .to_possible_value()
            .context("an operation has a name")?;
        for (figure, value) in bench.measure(operation)? {
            print(&format!("{}.{figure}", name.get_name()), value);
        }
    }
    Ok(())
}

fn preload(cluster: &Cluster) -> Result<Vec<(String, u64, Vec<u8>)>> {
    let caller = &cluster.library(&cluster.app(APP)?)?.caller;
    let put = async |key| {
        let (name, value) = (value::secret_name(key), value::make(0, key, 0, VALUE_BYTES));
        let written = caller
            .put(&name, value.clone().into(), Condition::Always)
            .await?;
        anyhow::Ok((name, written.version, value))
    };
    cluster
        .block_on(
            stream::iter(0..SECRETS)
                .map(put)
                .buffered(256)
                .try_collect(),
        )
        .context("cannot load the secrets")
}

impl Bench<'_> {
    fn measure(&self, operation: Operation) -> Result<[(&'static str, f64); 6]> {
        let mut threads: Vec<Vec<_>> = (0..self.options.client_threads.get())
            .map(|_| Vec::new())
            .collect();
        for (number, client) in self.clients(operation)?.into_iter().enumerate() {
            threads[number % self.options.client_threads].push((number, client));
        }
        let length = Duration::from_secs(self.options.seconds);
        let from = Instant::now() + WARM_UP;
        let cpu_at = |time: Instant| {
            std::thread::sleep(time.saturating_duration_since(Instant::now()));
            let servers = self.cluster.servers().into_iter();
            servers
                .map(|id| self.cluster[id].usage().cpu_s)
                .sum::<f64>()
        };
        let in_flight = self.options.in_flight.filter(|_| !operation.is_plain());
        let in_flight = in_flight.map_or(operation.in_flight(), NonZeroUsize::get);
        let expected = &self.expected;
        let (tally, cpu_s) = std::thread::scope(|scope| {
            let spawn = |clients| {
                scope.spawn(move || {
                    drive(clients, operation, in_flight, expected, from..from + length)
                })
            };
            let threads: Vec<_> = threads.into_iter().map(spawn).collect();
            let cpu_before = cpu_at(from);
            let cpu_s = cpu_at(from + length) - cpu_before;
            let mut tally = Tally::default();
            for thread in threads {
                tally.merge(&thread.join().expect("a client thread does not panic")?);
            }
            anyhow::Ok((tally, cpu_s))
        })?;
        ensure!(
            tally.answered() > 0,
            "no {operation:?} request was answered"
        );
        let done = tally.answered() as f64 * operation.units() as f64;
        let wait = |quantile| tally.quantile_ms(quantile).unwrap_or(0.0);
        Ok([
            ("per_s", (done / length.as_secs_f64()).round()),
            ("per_cpu_s", (done / cpu_s).round()),
            (
                "server_cores",
                (cpu_s / length.as_secs_f64() * 100.0).round() / 100.0,
            ),
            ("p50_ms", wait(0.5)),
            ("p99_ms", wait(0.99)),
            ("refused", (tally.requests - tally.answered()) as f64),
        ])
    }

    /// Plain clients take the nodes in turn.
    fn clients(&self, operation: Operation) -> Result<Vec<Unstarted>> {
        let usual = if operation.is_plain() {
            PLAIN_CLIENTS
        } else {
            LIBRARY_CLIENTS
        };
        let client = |(number, node)| {
            let instance = self.cluster.instance(APP, number, 0)?;
            Ok(match operation.is_plain() {
                true => Unstarted::Plain(self.cluster.pinned(&instance, node)?),
                false => Unstarted::Library(self.cluster.access.library(&instance)?),
            })
        };
        let placed = (0..).zip(self.cluster.nodes().into_iter().cycle());
        placed
            .take(self.options.clients.map_or(usual, NonZeroUsize::get))
            .map(client)
            .collect()
    }
}

/// Runs one thread's clients, and counts the requests that end inside `timed`.
fn drive(
    clients: Vec<(usize, Unstarted)>,
    operation: Operation,
    in_flight: usize,
    expected: &Arc<Expected>,
    timed: std::ops::Range<Instant>,
) -> Result<Tally> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let tally = Arc::new(parking_lot::Mutex::new(Tally::default()));
    runtime.block_on(async {
        let mut lanes = JoinSet::new();
        for (number, client) in clients {
            let caller = match client {
                Unstarted::Library(config) => Caller::Library(Client::new(config)),
                Unstarted::Plain(plain) => plain.into(),
            };
            for lane in number * in_flight..(number + 1) * in_flight {
                let (tally, timed) = (tally.clone(), timed.clone());
                let mut lane = Lane {
                    caller: caller.clone(),
                    expected: expected.clone(),
                    rng: rand::SeedableRng::seed_from_u64(lane as u64),
                    own_key: SECRETS + lane as u32,
                    writes: rand::random::<u64>() >> 1,
                    written: None,
                };
                lanes.spawn(async move {
                    let mut began = Instant::now();
                    while began < timed.end {
                        let answered = lane.perform(operation).await?;
                        let ended = Instant::now();
                        if timed.contains(&ended) {
                            tally.lock().add(
                                answered.then(|| (ended - began).as_micros() as u64),
                                DEADLINE,
                            );
                        }
                        began = ended;
                    }
                    lane.read_back().await
                });
            }
        }
        lanes.join_all().await.into_iter().collect::<Result<()>>()
    })?;
    Ok(std::mem::take(&mut tally.lock()))
}
