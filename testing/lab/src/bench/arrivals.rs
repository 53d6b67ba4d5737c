//! What a new client costs the servers: what a fleet costs while its clients are being replaced, less what it costs at rest.
//!
//! So the figure has all of a client's handshakes, its first lease, its requests before it has a session, and its leaving.

use std::time::Duration;

use anyhow::{Context, Result};
use kedge_client::{Client, Config, Notary, Profile, Trust};
use tokio::runtime::Builder;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::task::JoinSet;
use tokio::time::{Instant, interval_at, sleep, sleep_until};

use super::loops::{Lane as _, Loops};
use super::operation::{APP, Lane, Operation, Shape};
use super::{Bench, fleet::SETTLING};
use crate::caller::Caller;
use crate::check::{DEADLINE, Tally};
use crate::cluster::Id;
use crate::issuer::Issuer;

/// By then as many clients are settling as arrive.
const WARM_UP: Duration = Duration::from_secs(4);

impl Bench {
    /// Each newcomer has an identity of its own, knows nothing of the cluster but its profile, and replaces the oldest
    /// client. Returns the figures by name.
    pub(super) fn arrivals(
        &mut self,
        loops: &Loops,
        shape: Shape,
        per_s: u32,
    ) -> Result<Vec<(String, f64)>> {
        self.secrets = self.preload(shape)?.into();
        let operator = &self.cluster.operator;
        let issuer = Issuer::of(&operator.folder)?;
        issuer.introduce(operator)?;
        let root = Profile::load(operator.folder.join("admin.toml"))?.trust_root;
        let (mut running, mut fleet, mut made) = (JoinSet::new(), Vec::new(), 0);
        let (first_waits, mut waits) = unbounded_channel();
        let mut arrive = async |count: u32, logs_in: bool| {
            let began = Instant::now();
            for turn in 0..count {
                sleep_until(began + Duration::from_secs(1) * turn / per_s).await;
                let instance = self.cluster.instance(APP, made, 0)?;
                let config = Config {
                    trust: Trust::new(&root)?,
                    ..self.cluster.access.library(&instance)?
                };
                let client = match logs_in {
                    true => log_in(config, &issuer, made)?,
                    false => Client::new(config),
                };
                let lane = self.lane(Operation::Fleet, Caller::Library(client), made, shape);
                fleet.push(running.spawn(live(lane, first_waits.clone())));
                if let Some(oldest) = (made as usize).checked_sub(shape.clients) {
                    fleet[oldest].abort();
                }
                made += 1;
            }
            let ended = std::iter::from_fn(|| running.try_join_next());
            ended.flatten().collect::<Result<()>>()
        };
        let mut builder = Builder::new_multi_thread();
        let runtime = builder.worker_threads(loops.threads.get()).enable_all();
        runtime.build()?.block_on(async {
            arrive(shape.clients as u32, false).await?;
            sleep(SETTLING).await;
            let rest = async {
                sleep(loops.length).await;
                Ok(())
            };
            let (at_rest, mut figures) = (self.rates(rest).await?, Vec::new());
            figures.push(("resting.node_cores".into(), at_rest[0] / 1e3));
            figures.push(("resting.replica_cores".into(), at_rest[1] / 1e3));
            for (way, logs_in) in [("arrival", false), ("login", true)] {
                arrive(per_s * WARM_UP.as_secs() as u32, logs_in).await?;
                while waits.try_recv().is_ok() {}
                let (count, began) = (per_s * loops.length.as_secs() as u32, Instant::now());
                let rates = self.rates(arrive(count, logs_in)).await?;
                let per_s = f64::from(count) / began.elapsed().as_secs_f64();
                let [nodes, replicas, handshakes] =
                    [0, 1, 2].map(|it| (rates[it] - at_rest[it]) / per_s);
                let mut first = Tally::default();
                while let Ok(wait) = waits.try_recv() {
                    first.add(wait, DEADLINE);
                }
                let wait = |share| {
                    first
                        .quantile_ms(share)
                        .context("no newcomer got an answer")
                };
                let own = [
                    ("per_s", per_s),
                    ("cpu_ms", nodes + replicas),
                    ("replica_cpu_ms", replicas),
                    ("handshakes", handshakes),
                    ("p50_ms", wait(0.5)?),
                    ("p99_ms", wait(0.99)?),
                    ("refused", (first.requests - first.answered()) as f64),
                ];
                figures.extend(own.map(|(name, value)| (format!("{way}.{name}"), value)));
            }
            Ok(figures)
        })
    }

    /// For each second of the work: the nodes' and the replicas' milliseconds of CPU, and handshakes.
    async fn rates(&self, work: impl Future<Output = Result<()>>) -> Result<[f64; 3]> {
        let cluster = &self.cluster;
        let cpu_ms = |of: Vec<Id>| of.iter().map(|&id| 1e3 * cluster[id].usage().cpu_s).sum();
        let totals = || {
            let nodes = cluster.nodes().into_iter();
            let handshakes = nodes.map(|id| cluster[id].metric("kedge_handshakes_total"));
            anyhow::Ok([
                cpu_ms(cluster.nodes()),
                cpu_ms(cluster.replicas()),
                handshakes.sum::<Result<f64>>()?,
            ])
        };
        let (before, began) = (totals()?, Instant::now());
        work.await?;
        let (after, seconds) = (totals()?, began.elapsed().as_secs_f64());
        Ok([0, 1, 2].map(|it| (after[it] - before[it]) / seconds))
    }
}

fn log_in(config: Config, issuer: &Issuer, number: u32) -> Result<Client> {
    let notary = Notary {
        seeds: config.seeds,
        trust: config.trust,
        source: config.source,
    };
    let login = issuer.login(APP, number)?;
    Ok(Client::logging_in(login, notary, config.region))
}

/// Tells how many microseconds its first request took, unless that was refused. Ends only with a wrong answer.
async fn live(mut lane: Lane, first_wait: UnboundedSender<Option<u64>>) -> Result<()> {
    let (began, period) = (Instant::now(), lane.period().context("it has a schedule")?);
    let is_answered = lane.perform().await?;
    first_wait.send(is_answered.then(|| began.elapsed().as_micros() as u64))?;
    let mut turns = interval_at(began + period, period);
    loop {
        turns.tick().await;
        lane.perform().await?;
    }
}
